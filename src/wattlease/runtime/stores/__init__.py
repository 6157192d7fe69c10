"""The store daemon and its disk, and the shipper that agents use to reach it."""
