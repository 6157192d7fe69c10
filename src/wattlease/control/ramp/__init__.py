"""The ramp: every rise in power is a claim in one book, which keeps their sum within the limit.

`desk` is what the rest of the leader talks to, and `book` holds the rule. `swings`, `strays`,
`saves` and `dips` work out the claims of the rises that come with no order.
"""
