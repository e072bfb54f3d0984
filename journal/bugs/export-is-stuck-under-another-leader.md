# A half-published S3 export cannot be finished under another leader

Found by independent testing of 0.6.0, by a model.

**How it showed.** "Exists and is not an empty folder".

**Cause.** The draft's id covered the size of ZipNum's blocks, which depends on the leader's cores.

**Fix.** The id leaves it out. The first try notes the size in the draft, and later ones use that.

**Tests.** The case `s3-export-stuck-after-leader-change`.

**Cost.** Ids differ from those of 0.6.0, whose unfinished exports must be removed and made again.
