"""The operating system: clocks, files, logs, name lookup and event loops."""
