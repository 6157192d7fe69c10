"""A month's money, from the cluster's record of events, a contract and the revenue meter."""
