# An error page that 0.8.0 took as keys outlived the upgrade

Found by a tester, a model, in an earlier fix.

**How it showed.** 0.8.0 took a page behind blank lines as keys. The next night after the upgrade kept them and exited 0, though `--from-scratch` refused the file.

**Cause.** That fix changed what is refused, and left `kReadingRules` at 1. So the file counted as known, and was not read.

**Fix.** The number is now 2, for jobs, uploads and loads alike. One check took every other number for that of 0.6.0, and would have failed jobs that 0.8.0 left open. It now asks for 0.

**Test.** `upgrades/upgrade_keeps_refused_page`.

**Cost.** Each table's first `submit` after the upgrade reads all of its files. It still sends only the difference.
