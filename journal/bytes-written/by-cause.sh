#!/usr/bin/env bash
# Runs tidewater-one-machine, and prints the bytes written in its scored phases, by cause.
# Run it in a checkout to which count-writes.patch has been applied. Arguments go to `keel-lab bench`.
set -euo pipefail

counts=/dev/shm/keel-writes
work=$(mktemp -d)
rm -rf $counts

bin/keel-lab bench workloads/tidewater-one-machine.json --json "$@" 2>&1 >"$work/result" |
  while read -r second unit _; do
    if [[ $unit == s && ($second == 30 || $second == 170) && -d $counts ]]; then
      cat $counts/* >"$work/$second"
    fi
  done || true

jq -c '{seed, correct, stall_max_ms, steady_p50_ms, steady_p99_ms, ack_p99_ms, send_lag_p99_ms, events_per_core_s,
  bytes_written: .cost.servers.bytes_written, phase_p99_ms: [.scores.phases[].p99_ms], errors}' "$work/result"
[[ ! -d $counts ]] ||
  awk 'FNR == NR { sum[$1] -= $2; next } { sum[$1] += $2 } END { for (c in sum) printf "%s=%.0f ", c, sum[c]; print "" }' \
    "$work/30" "$work/170"
rm -rf "$work" $counts
