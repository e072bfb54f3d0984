# An edit of `secrets` broke the next rotation

Found by a tester (a model).

**How it showed.** `--finish` failed, and etcd went on accepting the old certificate.

**Cause.** Running nodes and etcd read the folder that they had started with, while new secrets went to the edited one.

**Fix.** `cluster sync` refuses that edit on real hosts.

**Test.** `tests/cases/tokens/moved_secrets_stop_rotation.py`.

**Cost.** Another place for the secrets takes a symbolic link.
