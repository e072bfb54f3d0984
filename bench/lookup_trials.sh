#!/bin/bash
# Runs the look-up benchmark under each switch, side by side on cores of their own.
build/prefixsort gen urls --bytes 400M -o /tmp/lookup-input >/dev/null 2>&1
run() {
  cores=$1; shift
  env "$@" taskset -c "$cores" python3 -m bench.lookup_bench /tmp/lookup-input --seconds 8 ${BINARY:+--binary $BINARY} 2>&1 |
    sed -E 's/ served, 0 refused; median//; s/ms, 99th percentile//; s/beside 24 stalled downloads/stalled/' | tr '\n' ' ' | sed "s/^/$*: /; s/TRIAL_//g; s/\$/\n/"
}
BINARY=../start/build/prefixsort run 16-31 A=start
run 16-31 TRIAL_ASIO=1
run 16-31 A=main
run 16-31 TRIAL_OPEN=1 TRIAL_POOL=1
run 16-31 TRIAL_OPEN=1 TRIAL_POOL=1 TRIAL_NICE=5
run 16-31 TRIAL_OPEN=1 TRIAL_POOL=1 TRIAL_NICE=5 TRIAL_SLICE=200
run 16-31 TRIAL_POOL=1 TRIAL_NICE=5 TRIAL_SLICE=200
