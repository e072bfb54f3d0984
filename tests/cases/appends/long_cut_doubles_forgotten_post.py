"""As `cut_off_repeat_is_doubled`, but the cut outlasts even the time that ids are kept to spare."""

from cases.appends import cut_off_repeat_is_doubled


def show(control):
    return cut_off_repeat_is_doubled.show(control, seconds=46)
