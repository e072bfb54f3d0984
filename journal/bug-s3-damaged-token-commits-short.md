# A damaged continuation token commits a table short

Found by a later tester, a model, as what [this fix](bug-damaged-s3-listing-commits-short.md) leaves. **It is open.**

**How it showed.** A proxy flipped one bit of the token in one answer. The job committed 1,000 of 1,010 keys with exit 0.

**Likely cause.** The two reads of a page are compared without their tokens, and the last token is used. Other nodes take the missing objects for late arrivals.

**Test.** The case `s3-damaged-token-commits-short`, which is expected to fail.
