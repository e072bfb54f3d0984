# A damaged continuation token commits a table short

Found by a later tester, a model, as what [this fix](damaged-s3-listing-commits-short.md) leaves.

**How it showed.** A proxy flipped one bit of the token in one answer. The job committed 1,000 of 1,010 keys with exit 0.

**Cause.** The two reads of a page were compared without their tokens, and the last token was used. Other nodes took the missing objects for late arrivals.

**Fix.** A token counts once it has come twice, as the page does. If three answers have three tokens, the server makes a new one each time, and the last is used unchecked.

**Test.** The case `s3-damaged-token-commits-short`.

**Cost.** Over plain HTTP, such a server is asked three times for each page but the last.
