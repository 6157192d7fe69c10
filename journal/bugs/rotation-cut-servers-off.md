# A rotation of keys could cut servers off

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A step that was interrupted counted as done, and the next one lapsed every lease. With servers added to the file and not
yet applied, two of four running servers got keys for other relays.

**Cause.** The cluster's key was saved before the folders, with no mark. Until the first `site apply`, pairs came from the file's rows.

**Fix.** A file names the step until its folders are written, and only that step is then taken. With no note of pairs, a rotation keeps the
relays that each folder has keys for.

**Test.** The last two tests of `tests/cli/test_setup_commands.py`.

**Cost.** None measured.

**Tried.** Having `init` write the note would split keys from the log if the file is edited before the first start, and copied without it.
