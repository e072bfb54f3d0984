# A download of a view that was made anew missed takedowns

Found by a tester, a model, that tried [the fix for long reads](download-outlives-takedown.md).

**How it showed.** A view was removed and made anew over another table while it was being downloaded. That download then gave a key that was taken down on the table that it read.

**Cause.** It asked for takedowns only by the view's name.

**Fix.** The answer now names the view's tables. Once they are not those that were opened, the read asks about each of its own tables too. Always doing so would cost a call for each table each second, and a wait for each while nobody answers.

It goes on asking by the name, so a takedown on the new view's tables fails it too, if it comes to such a key.

**Test.** The case `remade-view-download-misses-takedown`.

**Cost.** The names of a view's tables in each such answer.
