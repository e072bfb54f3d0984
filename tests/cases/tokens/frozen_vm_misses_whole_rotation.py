"""As `frozen_vm_serves_rotated_token`, but the holder is frozen and drained before the rotation begins. So it
resumes with the old token as its only one. In the control, its clocks run on."""

from cases.tokens import frozen_vm_serves_rotated_token


def show(control):
    return frozen_vm_serves_rotated_token.show(control, misses_all=True)
