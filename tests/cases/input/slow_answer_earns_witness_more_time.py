"""As slow-witness-holds-up-busy-job, but after 15 s the mount is quick until its machine has walked it."""

from cases.input import slow_witness_holds_up_busy_job


def show(control):
    return slow_witness_holds_up_busy_job.show(control, spurt=True)
