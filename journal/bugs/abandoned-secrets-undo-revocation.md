# One machine's later snapshot brought a revoked token back

Found by a model that read the code.

**How it showed.** All machines were rolled back, and a token was revoked. One machine then returned to a later snapshot, with more changes of the secrets. All nodes took its bundle, and accepted the token again.

**Cause.** Bundles were ordered by their revisions alone, which two histories both use.

**Fix.** A bundle that is sure to lack a node's last confirmed one never replaces it (`lacks_confirmed_change`). This had been [rejected](../agreed-configuration.md#which-keepers-are-enough) for two reasons:

| Objection | Answer |
|---|---|
| A node can be further behind than the list of ancestors goes | The rule applies only if the list has one of the node's own ancestors. It then has all that came after that one |
| It leaves two camps that only an operator can join | Either choice undoes a confirmed change, so it takes consent. Commands name both sides, and `cluster recover` joins them: its gap in the revisions is exempt |

Neither side counts the other's answers towards a lease, so only most keepers serve. A command refuses a folder of the abandoned history, too.

**A flaw in the first draft,** found by reading it: it let the side with most of its own keepers serve for good. [Rebuilt first hosts](rebuilt-first-hosts-serve-empty-catalogue.md) that had made one change would then never have taken the real cluster's file, which is what stops them.
So a node has no lease while two keepers offer it a later bundle of another history. One may only have a wrong disk.

**Left.** An abandoned history still wins if it had a `recover`, or over 256 changes, since the fork. Its bundle is then what a node that was given up, or long away, must take.

**Tests.** The cases `abandoned-secrets-undo-revocation` and `rebuilt-first-hosts-change-their-secrets`, `ConfigBundle.*` and `ConfigSimulation`.

**Cost.** While a keeper of another history runs, tables and jobs work, but no change of the cluster or its tokens does. Two such keepers with the later revision stop the cluster until they are stopped. Each renewal of a lease carries 10 more bytes each way.
