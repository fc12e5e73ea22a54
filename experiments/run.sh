#!/bin/bash
# Runs groups of experiments on a machine with 32 cores: experiments/run.sh GROUP...
cd "$(dirname "$0")/.." || exit
farleaf=${FARLEAF:-target/release/farleaf}

# Arguments: the experiments, the reorder delay of the ring in microseconds, and options of `bench`.
run_bench() {
    FARLEAF_EXPERIMENTS=$1 FARLEAF_RING_DELAY_US=$2 timeout 60 "$farleaf" bench --memory-servers 12 \
        --warmup 400ms --duration 1s --write-timeout 20s --json "${@:3}" 2>/dev/null |
        python3 experiments/summarize_report.py "$1/$2"
}

# Arguments: the unit of work, the experiments to rotate, and options of `bench`.
run_rotation() {
    local directory
    directory=$(mktemp -d)
    FARLEAF_ROTATION=none,none-control,$2 FARLEAF_ROTATION_DIRECTORY=$directory run_bench none 0 "${@:3}"
    python3 experiments/summarize_rotation.py "$directory" "$1"
    rmdir "$directory"
}

compare_designs() {
    echo "# ${*:2}"
    run_bench none 0 --entries 1M --rate "${1%/*}" "${@:2}"
    run_bench faa-ring 0 --entries 1M --rate "${1#*/}" "${@:2}"
}

measure_tail() {
    local workload=(--workload single-tail)
    compare_designs 500k,1M,2M/500k,1M,2M,3M,4M "${workload[@]}" --compute-servers 1 --pin
    compare_designs 500k,1M,2M/500k,1M,2M,3M,4M "${workload[@]}" --compute-servers 16 --pin
    run_bench faa-ring 2000 --entries 1M --rate 1M,3M,4M,6M "${workload[@]}" --compute-servers 16 --pin
}

measure_tail_200() {
    compare_designs 500k,1M/500k,1M,2M,3M --workload single-tail --compute-servers 200 --batch-interval 2ms
}

measure_mix() {
    local workload=(--workload experiments/recent-reads.toml)
    compare_designs 1M,2M,3M,4M/1M,2M,3M,4M "${workload[@]}" --compute-servers 16 --pin
}

measure_mix_200() {
    local workload=(--workload experiments/recent-reads.toml)
    compare_designs 300k,1M/300k,1M "${workload[@]}" --compute-servers 200 --batch-interval 2ms
}

measure_cpu() {
    local names=no-buffer-reuse,copy-delegated-writes,no-route-groups,no-reply-prefetch,no-request-prefetch
    names+=,no-word-search,no-fixed-entry-copies,validate-every-block,no-fence-heads,no-fixed-key-copies
    names+=,reader-tasks,no-tail-velocity,no-settled-range
    run_rotation requests $names --entries 50M --compute-servers 20 --pin --ramp --rate 4M --duration 18s
}

for group; do
    "measure_$group"
done
