"""As `long_key_fails_on_thin_link`, but the key takes longer than a read waits for a silent copy."""

from cases.http import long_key_fails_on_thin_link


def show(control):
    return long_key_fails_on_thin_link.show(control, thinner=True)
