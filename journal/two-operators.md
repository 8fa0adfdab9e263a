# Two operators and one site

## The problem

In a trial of 7eb84657, one operator added a spread group and a 100 ms limit. A second surveyed an older copy of the site, and both rules were gone with no word.
The cluster has to tell an old copy from an edit that means to go back, and the files are four plain files that people write by hand, copy and keep in git.

## The options

None of these was a matter of speed, so they were compared on cases and only the last was built.

| option | why not, or why |
| --- | --- |
| Compare the files' modification times with the time of the last change | `cp` and `git checkout` give an old copy a new time, and so does the second operator's own edit, which is the usual case |
| A revision number in `site.yaml` that must be the latest | Hand-written sites have none. `survey` would have to rewrite the operator's files after each change, and unrelated edits would conflict |
| Refuse any files that put back an earlier value | One operator who keeps a day site and a night site could not switch between them. The released manual allows that |
| **Remember the values that each survey replaced, and who gave it** | It needs nothing in the files, and refuses only what would really be undone |

## The design

`RuleEdits` keeps, for the last 100 surveys that changed a rule, up to 200 of the values that they replaced. Files are refused if they put back such a value and
do not know of that survey. They know of it if they were exported later (`exported_at`), or if the cluster has since taken the same user's same folder. Undated files are
trusted with their own user's edits, which keeps the day and night sites working.

The check is a rule of the ledger and not of the command line, so it holds for the API too, and two surveys that race are judged in the log's order.

## What it does not catch

- Two people who share a certificate, and either write their files by hand or use the same path on two machines. They are still shown what their files changed.
- A rule that two operators both set to new values. The second wins, and is shown the value that it replaced.

## The last operator

No list has all who hold certificates. But whoever gives a `revoke` is an operator, and the log orders revocations, so the only way to lose the last is to revoke oneself.
That is refused unless the history shows another operator who has not been revoked since.
