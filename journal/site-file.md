# Reading a site file

**Line numbers.** `tomllib` keeps no positions. Searching the text for a key finds the wrong one of twelve `[[relays]]`, and a
second TOML parser was too much for error messages. So on an error the file's first N lines are parsed again, bisecting for the smallest
N that holds the value. A good file pays nothing. The worst case tried, an error at the end of a written-out site of 120,000 servers
(36,000 lines), took 4.6 s, against 1.0 s to load it.

**Units** go by the key's ending, so that `peak_w = 7400` and `peak_w = "7.4kW"` are one key. At first any other number took a percentage.
That read `slowdown = "21%"` as the exponent 0.21, which is not what anyone who writes it means. Now only shares do.

**The inventory's rows are sorted,** because a server's place in the list decides its relays, and so its keys: sorting a spreadsheet
must not cut servers off.

**Spreadsheets.** Of 58 generated variants of the example inventory (other delimiters, encodings, titles, spacing and so on), 51 read the same.
Seven were refused with their line: four misspelled types, a code fence, and two with no servers. None was misread. The one silent misread
was found by a test written for it: a quote that is never closed, as in `"19 inch`, swallowed all later rows, since Python's CSV reader is lenient by default.
