# An old file that moved between nodes was committed twice

Found by a tester, a model, in release 0.8.0.

**How it showed.** On a later `--local` night, a file of the first night was moved to another node while the nodes listed. The job exited 0 with its keys twice.

**Cause.** The giver took its last look before the move, and the taker after it. On a first night the giver fails to open the file. On a later one it takes the remembered digest, and never looks again.

**Fix.** If there is a base, each node walks once more after all lists are in, beside their comparison. A file that has left makes all list again, and one that has changed fails the job by name, as it would for its reader. So all lists were true at one moment. That also covers `load --local` and a switched link. A look-up of each path was tried first, but would cost a request for each S3 object.

**Test.** `input/moved_old_file_is_doubled`, with the variant `load`.

**Cost.** One more walk and one more call a node, on later `--local` nights and loads. It was not timed.
