"""NVIDIA DSX Flex: load targets arrive over MQTT, and become limits under standing limits."""
