# The start program got `b?ro` for `büro`

**Found by** a model-run test of the QEMU driver. The agent ran with no locale, and a sound destination was marked as
failing.

**Cause.** Java encodes other programs' arguments by the locale.

**Fix.** That of [non-ascii-name-unknown-in-c-locale](non-ascii-name-unknown-in-c-locale.md), which serves `--on-resume`
too.

**Test.** `LauncherIT.namesKeepTheirLettersWithoutAUsableLocale`.

**Cost.** None.
