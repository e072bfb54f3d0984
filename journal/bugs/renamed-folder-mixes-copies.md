# A renamed folder mixed two releases where machines have copies

Found by a tester, a model. [An earlier fix](switched-link-mixes-copies.md) had left it.

**How it showed.** One machine had its own copy of the input. The next release, with files of the old sizes and times, was renamed into place during the job. The table had 5,000 old keys and 1,000 new.

**Cause.** A reader with no walk of its own takes a file for its copy if that has not changed since the listing. Renaming a folder leaves its files' times alone.

**Fix.** A rename sets the time of change of the folder and of the one around it, where an arrival sets only one. So a file is no copy if both have changed, for any folder on its way, [also above the input root](renamed-folder-above-root-mixes-copies.md).
Arrivals in both look the same, and must not fail a job. So a machine that checks the list now keeps it with the times of its own copies, and needs no such guess.

**Not chosen.** The tester proposed to drop the allowance on machines that saw the lister's times. That mends the case, but not a second node on the machine with the copy.

**Elsewhere.** A renamed folder with an old link in it is caught by the same rule. A mount that is laid over the folder changes no time: [a source that lies](source-that-lies.md).

**Tests.** `input/renamed_folder_mixes_copies`; `ListCheckTest.ACopyOutlivesArrivalsButNotARenamedFolder`.

**Cost.** This concerns only copies. A machine that did not list them leaves its share to the others if entries arrive both in a folder and in the one around it. At first [any second node of a machine did](arrivals-fail-job-on-own-copies.md).
