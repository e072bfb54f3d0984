"""As `rotation-trusts-unnamed-host`, but the address is another port on one of the cluster's hosts."""

from cases.tokens import rotation_trusts_unnamed_host


def show(control):
    return rotation_trusts_unnamed_host.show(control, host=3)
