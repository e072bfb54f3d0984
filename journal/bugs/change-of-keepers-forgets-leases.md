# A change of keepers named the read leases only once

Found by a reviewer (a model), by reading. It was not seen on the real program.

**How it showed.** If a keeper's answer to the change was lost, the leader never heard of its leases, and a later write could skip their recall.

**Cause.** Only the answer in which the config changed named them.

**Fix.** Every answer names them for as long as a lease lasts after such a change.

**Test.** `LeaseGrants.NameLeasesAgainAfterAChangeOfKeepers`.

**Cost.** A few longer answers.
