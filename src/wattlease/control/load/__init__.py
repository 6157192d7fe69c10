"""The unconstrained load: what each server, and so each scope, would draw if we let it go."""
