#!/bin/bash
# Runs the simulated experiments of the given scenarios with three seeds: experiments/simulate.sh SCENARIO...
cd "$(dirname "$0")/.." || exit
measure=${MEASURE:-target/release/measure}

# Arguments: the space-separated experiments, and options of `measure`.
list_runs() {
    for experiment in none $1; do
        for seed in ${SEEDS:-1 2 3}; do
            echo "$scenario $experiment --seed $seed ${*:2}"
        done
    done
}

list_scenario() {
    local slow="--servers 8 --round-trip-us 5000"
    local light="--workers 60 --servers 12 --round-trip-us 3000 --depots 30 --entries 30000 --insert-rate 1000 --lookup-rate 2000"
    local cold="--servers 3 --capacity-mib 256 --round-trip-us 3000 --entries 500000 --max-node-entries 16"
    local ring="--servers 12 --insert-rate 300000 --warmup-ms 500 --duration-ms 100"
    local mailbox="--workers 201 --servers 12 --round-trip-us 2000 --warmup-ms 400"
    case $scenario in
    ring-inserts-*) list_runs faa-ring --workers "${scenario##*-}" $ring ;;
    ring-lookups-*) list_runs faa-ring --workers "${scenario##*-}" $ring --lookup-rate 600000 ;;
    ring-scans-*) list_runs faa-ring --workers "${scenario##*-}" $ring --scan-rate 100000 ;;
    mailbox-8-*) list_runs "no-read-ahead shared-ring" --workers 9 --insert-rate "${scenario##*-}" ;;
    mailbox-200-*) list_runs "no-read-ahead shared-ring" $mailbox --insert-rate "${scenario##*-}" ;;
    mailbox-depots)
        list_runs "no-read-ahead shared-ring" $mailbox --insert-rate 100000 --depots 300 --entries 90000 ;;
    backlog)
        list_runs "slow-is-stalled no-successor random-successor unordered-restart no-lock-polling direct-after-12-detours" \
            $slow --workers 32 --insert-rate 100000 --depots 100 --entries 30000 --cpu-percent 200 \
            --warmup-ms 1000 --duration-ms 2500 --fault pause-server --events leaf_handed_off,delegation_resumed,lock_retried ;;
    slow-holder)
        list_runs "slow-is-stalled no-successor random-successor" $slow --workers 32 --insert-rate 150000 --depots 100 \
            --entries 100 --cpu-percent 200 --warmup-ms 0 --duration-ms 2000 --events delegation_resumed,leaf_handed_off ;;
    tail-backlog)
        list_runs "unlock-tails unordered-restart slow-is-stalled" $slow --workers 16 --insert-rate 80000 --max-node-entries 16 \
            --duration-ms 1500 --fault pause-server --events lock_retried,delegation_resumed ;;
    cold-start)
        list_runs "no-lock-polling direct-after-12-detours" $slow --workers 100 --insert-rate 100000 \
            --depots 100 --entries 1000 --warmup-ms 0 --duration-ms 1000 --events lock_retried,lock_released_on_request,leaf_handed_off ;;
    handoffs)
        list_runs handoff-by-count --servers 8 --round-trip-us 15000 --workers 48 --insert-rate 100000 --depots 100 \
            --entries 30000 --warmup-ms 2500 --duration-ms 2000 --events leaf_handed_off ;;
    long-commits)
        list_runs short-commits --round-trip-us 17000 --workers 16 --insert-rate 200000 --warmup-ms 1000 --duration-ms 1500 ;;
    cold-caches)
        list_runs "no-link-window no-peak-timeout no-link-window,no-peak-timeout no-congestion-limit" $cold --workers 100 \
            --server-mb-per-second 125 --lookup-burst 3600 --duration-ms 3000 --events eviction_chosen,session_failed,member_silent ;;
    congestion)
        list_runs no-congestion-limit --workers 32 --servers 3 --round-trip-us 3000 --depots 30 --entries 30000 \
            --server-mb-per-second 20 --insert-rate 10000 --scan-rate 30000 --warmup-ms 0 --duration-ms 3000 --events session_failed ;;
    preload)
        list_runs ordered-preload $cold --workers 100 --server-mb-per-second 250 --preload --warmup-ms 2000 --lookup-burst 100 ;;
    no-preload) list_runs "" $cold --workers 100 --server-mb-per-second 250 --warmup-ms 2000 --lookup-burst 100 ;;
    lost-holder)
        list_runs fixed-recovery-turns --workers 200 --servers 12 --round-trip-us 10000 \
            --insert-rate 2000 --warmup-ms 3000 --duration-ms 3000 --fault kill-holder --events lease_rolled_back ;;
    departures)
        list_runs eager-listings --workers 100 --departures 100 --servers 12 --round-trip-us 10000 --lookup-rate 1000 \
            --warmup-ms 3000 --duration-ms 2000 ;;
    many-senders)
        list_runs no-successor $slow --workers 150 --insert-rate 150000 --depots 100 --entries 100 --cpu-percent 100 \
            --warmup-ms 0 --duration-ms 1500 --events leaf_handed_off ;;
    kill | pause)
        list_runs "vote-after-rejoin silence-600-ms whole-lock-lists" $light --server-mb-per-second 250 \
            --warmup-ms 1000 --duration-ms 1500 --fault "$scenario-server" ;;
    copies)
        list_runs few-copies --workers 24 --servers 12 --round-trip-us 10000 --entries 3000000 --depots 30 \
            --lookup-rate 1000 --server-mb-per-second 250 --warmup-ms 3000 --fault kill-server ;;
    range-deletes)
        list_runs lock-boundary-leaves --workers 16 --depots 30 --insert-rate 50000 --delete-rate 400 \
            --warmup-ms 500 --duration-ms 500 --events lock_released_on_request ;;
    esac
}

for scenario; do
    list_scenario
done | measure=$measure xargs -P "${JOBS:-4}" -L 1 bash -c \
    'echo "$0 $1 $3 $(FARLEAF_EXPERIMENTS=$1 timeout 240 "$measure" "${@:2}" 2>&1 | head -3 | cut -c 1-500) ${SECONDS}s"'
