# Listing processes failed as one of them ended

**Found by.** The quick tests, on the lowest versions of the libraries.

**How it showed.** `test_up_serves_the_command_line_and_stops_its_real_jobs` failed with `FileNotFoundError` for another process's
`/proc/PID/cwd`.

**Cause.** psutil before 7.1 lets that error out for a process that is ending (its issues 2418 and 2514).

**Fix.** The lowest psutil is 7.1.

**Test.** The same test, under `make test-lowest`. The race cannot be forced.

**Cost.** None measured.
