"""Keys, certificates, tokens, and who may say what."""
