#!/bin/bash
# Runs COMMAND with CLUSTER_SIZE network namespaces /run/netns/host-INDEX, at 192.0.2.(INDEX + 1).
# Each link is capped at MBIT_PER_SECOND both ways, and that of SLOW_NODE at a tenth of it.
# Everything is created inside private network and mount namespaces, and ends with COMMAND.
set -euo pipefail
if (($# < 3)); then
  echo "usage: [SLOW_NODE=INDEX] $0 CLUSTER_SIZE MBIT_PER_SECOND COMMAND..." >&2
  exit 2
fi
if [[ -z ${HASHFOLD_IS_UNSHARED:-} ]]; then
  HASHFOLD_IS_UNSHARED=1 exec unshare --map-root-user --net --mount "$0" "$@"
fi
node_count=$1 rate=$2
shift 2

mount -t tmpfs tmpfs /run
ip link add name switch up type bridge
for ((index = 0; index < node_count; index++)); do
  node=host-$index link_rate=$rate
  [[ $index == "${SLOW_NODE:-}" ]] && link_rate=$((rate / 10))
  ip netns add "$node"
  ip link add name "$node" up master switch type veth peer name eth0 netns "$node"
  ip -n "$node" address add "192.0.2.$((index + 1))/24" dev eth0
  ip -n "$node" link set eth0 up
  ip -n "$node" link set lo up
  tc qdisc add dev "$node" root tbf rate "${link_rate}mbit" burst 256k latency 50ms
  tc -n "$node" qdisc add dev eth0 root tbf rate "${link_rate}mbit" burst 256k latency 50ms
done
exec "$@"
