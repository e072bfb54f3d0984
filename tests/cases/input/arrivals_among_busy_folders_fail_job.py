"""As `many-arriving-folders-fail-job`, while as many of the job's own folders get a marker too."""

from cases.input import many_arriving_folders_fail_job


def show(control):
    return many_arriving_folders_fail_job.show(control, busy=True)
