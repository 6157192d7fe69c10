# Settlement: from kept events to money

## The problem

The monthly statement counted events in UTC, and their energy against the load just before each. No grid pays by that. A grid pays by its own meter, in local
intervals, against earlier days. So an operator could prove each event, and still could not check an invoice.

## Where the rules came from

| rule | source |
| --- | --- |
| 10 in 10: 45 days back, 10 business days or 4 others, at least 5 or 4, topped up by the highest days with events | Passages of CAISO's tariff, as a public program quotes them. The tariff itself could not be opened |
| Its adjustment: the second, third and fourth hours before, within 0.8 to 1.2 | Two public programs that follow that tariff, and agree |
| High 5 of the last 10 weekdays with no event | PG&E's description of its Power Saver programme. Its weekends are a weighted 3 of 5, which is not built |
| Weekends from the last three like days, with no exclusions | A published contract clause in New York's terms |
| The highest 2 of those 3, skipping the day before, 30 days back, and a two-hour adjustment | **Recalled, not confirmed.** Only the first pages of NYISO's manual could be opened. All but the first are keys of the contract |
| Like days across a change of clocks, an earlier event in the adjustment's hours, and windows over midnight | Our own. No source that we read says |

One rule matters more here than in most places. With 40 events a month, few days are free of them, so the top-up by days with events is not a rare case.
If those events fall at the same hour, they lower the baseline, and a kept event is short. The page names such days.

## Choices

None was built both ways.

| choice | instead of | why |
| --- | --- | --- |
| Settle in the client | uploading the meter to the leader | Prices and readings stay out of the log, and a large file cannot hold up a round |
| The request carries the month's edges | a zone's name | The cores read no files, and a zone is one |
| Each event keeps its loss by team | summing its jobs when asked | Jobs' costs go with the trace after 100 events, which a schedule reaches in days. A forgotten job has no team. Old events keep 20 teams and the rest's sum |
| A baseline is a profile by the clock, read only from the chosen days | the same elapsed offset from each like day | For an event at 01:00, the adjustment would read the evening before each like day, which may have had an event |
| A part of an interval owes in proportion, and pay stops at what is owed | whole intervals only | A window that opens at 14:00:10 and lasts 30 minutes has one whole quarter hour. The cap keeps its last 10 s from earning a quarter hour's noise |
| A bad reading stops the statement only if it is needed | refusing the file, or filling gaps | Two months of a real meter nearly always have a gap somewhere. An estimate would be our number on the grid's invoice |
| Ask whether `Timestamp` is a start or an end | inferring it from a first row at 00:15 | An export that was cut at another time would shift every interval, and nothing would show it |
| Try both names for an end at a change of clocks | choosing one | The interval before spring's change ends at "02:00" in some files and "03:00" in others. Only one reading of a file places every row |

## What the checks found

**The worked example** in the manual was calculated from the rules before the code first ran, by the code's author. The money agreed to the cent. One list of days did not:
the example had forgotten that a holiday is a like day for a Sunday, and the code was right. The money had not moved, because that day's load is flat, and a ratio then cancels the days.
So the test asserts the days too.

**23 layouts**, each at three interval lengths and across both changes of clocks, read back as the load that they were written from. They imitate utilities' exports as we know them. No real utility's file was to hand.

**221 respellings** of four of those files, as spreadsheets and people would save them, found one silent misreading. The heading `k Wh` was read as Wh, a thousand times too little.
The same pattern would have read `kW h` as kW. A unit is now matched whole. Full-width digits were missing readings, and hourly readings with a half-hour offset were refused; both now read.

A file of two meters was first refused for its doubled hour, which came four times. That sent the reader to the wrong setting, so conflicts are now reported first.

**Simulated runs found a wrong guess.** Each event's owed energy was summed twice: from its requests, and from its targets. Ordinary events agreed, and two of five firings did not.
A firing's request had been taken for what its buyer is owed. It also has a margin for the baseline's error, 11% on one small site, and the drops of any other reserves that are firing.
Two reserves would each have owed both. A firing now keeps what was sold, since a reserve's own list of firings is cut at 100.

## Left

- A file in winter time or UTC that says nothing, and covers no change of clocks, is taken for local time. Matching it hour by hour against the cluster's history could show the shift. Only the month's mean is compared.
- Prices by the hour, penalties for refusals, standing limits, sums of several meters, and New York's rule for days of low load.

## What an independent test found

- **Three buyers were paid for 80 Wh of a 60 Wh fall.** A contract's share was its own need against that of all the others together, and a limit and a drop merge into one need. So three such shares could add up to more than one.
  Each programme and reserve now counts alone, which sums to one under any division into contracts.
- **A price column was read as the load.** Any heading with `Wh` beat one with `kW`, `Price (EUR/MWh)` and `Forecast (kWh)` too. A list of bad words can never be whole, so a column now beats another only if
  every word of its heading is known to mean the load. Otherwise the command asks.
- **-9999 was taken as a reading.** Negative readings now need `accept_exports`, and a far-off number of all nines always counts as missing.
