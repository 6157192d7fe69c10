# A slow swing was read as its middle while its cap moved

**Found** by the simulator, once it checked baselines past the fault budget. It needs no fault.

**How it showed.** A hall's baseline was 36.6 kW with no range, and the truth 34.3 kW.

**Cause.** While a cap changes, a server counts by the model, and not by its reading. The model has the middle of a swing. A gang sat at the bottom of a slow one, at 2,616 W a server, and counted at 4,100 W each time that its cap was moved, though no cap touched it.

**Fix.** A reading at either end of a wide swing stands, if the cap leaves room for it.

**Test.** The stored plan 7550022, which fails without the fix. It shows the bottom of a swing. No test shows the top.

**Cost.** None was seen.
