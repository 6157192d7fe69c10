# A cap that was raised and lowered between two reports counted as never raised

**Found by.** The simulator: plans 40 and 2002477

**How it showed.** A server drew 10% over its bound, and a hall 1.8%.

**Cause.** The leader noted a change only if the reported cap differed from the last one. An agent that took a raise, and then a lower order
or a lapse, reported the old cap again. It stayed `verified`, though its cap was falling from the higher one, or had ignored the second
command.

**Fix.** A raise that ends with the cap under it is a change, from the raised cap.

**Test.** Both plans, in `tests/lab/backends/simulated/test_stored.py`.

**Cost.** A raise that was never claimed counts for `cap_settle_s` longer.
