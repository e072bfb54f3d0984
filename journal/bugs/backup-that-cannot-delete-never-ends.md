# One command made backups without end

A tester, a model, found it.

**How it showed.** On storage that refused deletions, one `backup --keep 5` made 98 backups in 20 s, and so dropped all earlier ones.

**Cause.** Removing the command's mark threw after the publication. The handler took the command's own backup for a rival's, and started again.

**Fix.** Whatever fails after the index is durable is a warning: its copy, the clearing and the mark. A try knows its own id, and the command starts again only if a rival has raised the number.

**Test.** The case `backup-that-cannot-delete-never-ends`.

**Cost.** None.
