"""As `steady-folders-fail-job`, with `--local` on a folder that all three nodes see."""

from cases.input import steady_folders_fail_job


def show(control):
    return steady_folders_fail_job.show(control, local=True)
