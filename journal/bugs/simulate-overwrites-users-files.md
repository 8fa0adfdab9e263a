# `simulate --out` overwrote a user's site and timetable

**Found by** a model-run test of the files and imports. `simulate trial --out .` replaced a real `site/` and
`schedule.csv`.

**Cause.** Any file named `schedule.csv` passed for an earlier simulation. `plan --out` and `report` replaced their
files' namesakes with no check at all.

**Fix.** `OwnFile` knows each output by text near its start, and refuses a namesake. `site/` is replaced only beside a
simulation's own schedule and evidence. A marker file would have refused the folders of earlier releases.

**Test.** `SimulateCommandTest.aUsersFileOfTheSameNameIsKept`.

**Cost.** None.
