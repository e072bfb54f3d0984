# A refused post was committed later

Found by a tester, a model.

**How it showed.** A post got "try again later" from a new leader, and a deposed one then committed it.

**Cause.** The client had sent it to both, and reported the second's refusal as final. A leader could also refuse the repeat of a post that it was committing.

**Fix.** The client counts the copies that no leader has answered. While there is one, every failure says that the post may yet take effect. A repeat joins its post in a running group too. The deposed leader may still commit the post, which that answer allows.

**Test.** The case `appends/refused_post_is_committed_later`.

**Cost.** None.
