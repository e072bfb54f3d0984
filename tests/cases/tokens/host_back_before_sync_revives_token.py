"""As `returning-host-revives-ended-token`, but no `cluster sync` is run before the host returns."""

from cases.tokens import returning_host_revives_ended_token


def show(control):
    return returning_host_revives_ended_token.show(control, sync=False)
