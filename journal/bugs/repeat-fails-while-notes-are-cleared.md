# The repeat of an export failed if its notes were being cleared

Found by a tester, a model, under random kills. It is a gap of [an earlier fix](repeat-of-stopped-export-fails.md).

**How it showed.** The client was killed while a node removed the notes of a finished export to S3. The same command then exited 1, and advised removing the complete export.

**Cause.** The node looked for its client only before it began to clear, and a repeat needed every note. There are two or three for each part, so clearing takes long.

**Fix.** A published export needs only its files and one sign: in S3 the note `files`, in a folder the empty `notes/`. That goes last, and only while the client is connected.

A client that dies between that look and its own exit cannot be told from one that succeeded, and a repeat after a success is still refused. The message now says that this very export was finished there, and no longer advises removing it. A view that has changed since gets the general message.

**Test.** The case `repeat-fails-while-notes-are-cleared`; for folders, `APublishedDraftIsResumedUntilItIsCleared`.

**Cost.** One more request at the start of an export, and one more round trip at its end. Not timed.
