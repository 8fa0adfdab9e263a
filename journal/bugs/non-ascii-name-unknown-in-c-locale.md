# With no locale, a VM with a non-ASCII name could not be named

**Found by** a model-run test of the clients. `waves exclude büro` was refused for a VM `b??ro`.

**Cause.** Java decodes its arguments by the locale, which is then ASCII.

**Fix.** The launchers set `LC_ALL=C.UTF-8` if the locale's encoding is ASCII, or the locale is not installed. Any other
is kept.

**Test.** `LauncherIT.namesKeepTheirLettersWithoutAUsableLocale`.

**Cost.** One run of `locale` at each start. Programs that `waves` runs inherit that locale.
