# Given-up hosts formed a second cluster after a rotation

Found by a tester (a model).

**How it showed.** Two of three machines were given up and replaced, and the secrets were rotated. Started again, the two served taken-down keys and confirmed an append that the table never got.

**Cause.** They could no longer fetch the new file, and took the survivor's refusal of their token for silence.

**Fix.** `--finish` keeps the last ended tokens, about 2 KiB of them, in the bundle. A node refuses such a token with a proof that it has had it. A node that gets this proof has no lease and does not lead. Stopping at any refusal was rejected, since one keeper with an old or foreign folder would then stop the cluster. Hosts that can reach none of the keepers which they knew, or that missed a rotation by an earlier release, still cannot learn of it.

**Test.** `tests/cases/tokens/given_up_hosts_serve_after_rotation.py`.

**Cost.** A further file, `secrets/ended-tokens`, and a further kind of refusal in the handshake.
