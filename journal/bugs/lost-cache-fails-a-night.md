# A lost cache fails a night

Found by independent testing of 0.6.0, by a model.

**How it showed.** A node came back with an empty disk during an appended night, and the job failed.

**Cause.** Old files that are scattered among new ones cost too many bytes to name, so only the node's cache said which they were.

**Fix.** The job knows how many they are, and the fingerprint of the others. A node without the cache takes that many oldest files, by ctime and then by mtime, and the fingerprint proves the guess.

**Left.** The job still failed if neither time parted old files from new. [A later fix](lost-cache-and-late-folder-fails-job.md) replaced the guess.

**Tests.** The case `lost-cache-fails-job`.

**Cost.** None without the fault.
