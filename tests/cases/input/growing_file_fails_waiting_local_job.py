"""As `new_file_fails_waiting_local_job`, but the job must commit. In the control, the new file is still."""

from cases.input import new_file_fails_waiting_local_job


def show(control):
    return new_file_fails_waiting_local_job.show(control, must_commit=True)
