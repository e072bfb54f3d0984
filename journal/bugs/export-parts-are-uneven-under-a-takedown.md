# `export --parts` gives unequal and empty files under a takedown

Found by independent testing of 0.6.0, by a model.

**How it showed.** 440,000, 0, 440,000 and 440,000 bytes.

**Cause.** The cuts counted hidden keys.

**Fix.** The client first measures what is hidden in each stored part, and cuts by the rest.

**Tests.** The case `export-parts-uneven-after-takedown`.

**Cost.** Under a takedown the client reads each part's first key and all hidden keys, and the whole of a part in which over 64 keys or prefixes are listed.
