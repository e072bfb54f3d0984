# A sorted file that is moved to a down node is read again

Found by a tester, a model. It is open, and is the mirror of [a move from a down node](file-moved-between-nodes-is-lost.md).

**How it showed.** A `--local` job had sorted three nodes' files and waited for the fourth. One of those files was renamed into the fourth's folder, and the job committed its keys twice.

**Cause.** A late node's input is what it finds when it returns. The first nodes then list again, but only samples are compared, and the moved file is seldom among them.

**Failed attempt.** To have the first nodes find all their files again, as they must for a new leader. The job then fails and names the moved file.
But so does a job whose sorted files were only replaced by copies, which `late-node-doubles-replaced-files` requires to commit. It was undone.

**Not tried.** To fix no input until all nodes have listed. That would close the move in both directions, but no node would sort while one is down.

**Test.** The case `file-moved-to-down-node-is-doubled` is expected to fail.
