"""Each role's core, joined to real clocks, sockets and disks. No policy."""
