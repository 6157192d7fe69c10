"""The site file, and quantities as people type them."""
