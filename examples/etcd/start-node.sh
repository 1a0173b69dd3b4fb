#!/usr/bin/env bash
# Usage: start-node.sh [ETCD_OPTION...]
# Runs one member of etcd, from 'bin/install-database etcd-3.4'. Its two ports are for clients and peers.
# It authenticates nobody, so use this only in the private network of a local run.
set -euo pipefail
program=${ISOPROOF_DATABASES:-$(dirname "$0")/../../.databases}/etcd-3.4/bin/etcd
if [[ ! -x $program ]]; then
  echo "$program does not exist. Run 'bin/install-database etcd-3.4'." >&2
  exit 1
fi
client_url=http://$ISOPROOF_HOST:$ISOPROOF_PORT
peer_url=http://$ISOPROOF_HOST:$((ISOPROOF_PORT + 1))

members=
for address in ${ISOPROOF_ADDRESSES//,/ }; do
  members+=,$address=http://${address%:*}:$((${address##*:} + 1))
done
# The final sweep reads up to 1,000 keys in one transaction.
exec "$program" --name "$ISOPROOF_HOST:$ISOPROOF_PORT" --data-dir data --initial-cluster "${members#,}" \
  --listen-client-urls "$client_url" --advertise-client-urls "$client_url" \
  --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url" \
  --max-txn-ops 1024 --pre-vote --logger zap --log-level warn "$@"
