"""The root of a site of several cells. It keeps the log and the promises, and sees no server."""
