"""As `lack_of_descriptors_fails_job`, but the node can open no file until the job has ended."""

from cases.uploads import lack_of_descriptors_fails_job


def show(control):
    return lack_of_descriptors_fails_job.show(control, lasts=True)
