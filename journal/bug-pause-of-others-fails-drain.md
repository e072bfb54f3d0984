# A pause of two other nodes fails the drain of a healthy one

Found by a later tester, a model, in [this fix](bug-drain-counted-files.md). **It is open.**

**How it showed.** Two partners were paused for 45 s, and a third node was drained. The drain exited 1, though the table was whole once the pause ended. It held with a pause of 20 s, and on 0.6.0.

**Likely cause.** A drain waits only twice the silence limit for any unreadable range, whether or not the drained node ever held it.

**Test.** The case `pause-of-others-fails-drain`, which is expected to fail, and can miss.
