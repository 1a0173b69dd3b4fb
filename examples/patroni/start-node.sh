#!/usr/bin/env bash
# Usage: start-node.sh synchronous|asynchronous
# Runs one node: a member of etcd, and Patroni, which starts and stops PostgreSQL.
# None of them authenticates its clients, so use this only in the private network of a local run.
# The node's four ports are those of PostgreSQL, Patroni's API, etcd's clients and etcd's peers.
set -euo pipefail
if ((EUID == 0)); then
  # PostgreSQL refuses to run as root. In this namespace, the same user has another ID.
  exec unshare --user --map-user=65534 --map-group=65534 "$0" "$@"
fi
case $1 in
  synchronous) synchronous_mode=true ;;
  asynchronous) synchronous_mode=false ;;
  *) echo "expected synchronous or asynchronous, not '$1'" >&2 && exit 2 ;;
esac
api_address=$ISOPROOF_HOST:$((ISOPROOF_PORT + 1))
etcd_address=$ISOPROOF_HOST:$((ISOPROOF_PORT + 2))
peer_url=http://$ISOPROOF_HOST:$((ISOPROOF_PORT + 3))

members=
for address in ${ISOPROOF_ADDRESSES//,/ }; do
  members+=,$address=http://${address%:*}:$((${address##*:} + 3))
done
etcd --name "$ISOPROOF_HOST:$ISOPROOF_PORT" --data-dir etcd --initial-cluster "${members#,}" \
  --listen-client-urls "http://$etcd_address" --advertise-client-urls "http://$etcd_address" \
  --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url" \
  --enable-v2 --pre-vote --logger zap --log-level warn &

cat >patroni.yaml <<YAML
scope: isoproof
name: $ISOPROOF_NODE
restapi: {listen: "$api_address", connect_address: "$api_address"}
# With use_proxies, Patroni talks only to this node's member, so both are in one partition.
# Through etcd3, a former primary of Patroni 3.0.2 can overwrite the leader key, and lose commits.
etcd: {hosts: "$etcd_address", use_proxies: true}
watchdog: {mode: "off"}
bootstrap:
  dcs:
    synchronous_mode: $synchronous_mode
    synchronous_mode_strict: $synchronous_mode
    # A failover takes about ttl seconds. The default is 30.
    ttl: 7
    loop_wait: 1
    retry_timeout: 3
    postgresql:
      use_pg_rewind: true
      parameters:
        deadlock_timeout: 10ms
        dynamic_shared_memory_type: mmap
        log_min_error_statement: log
        log_error_verbosity: terse
        unix_socket_directories: ""
        wal_keep_size: 1GB
        wal_receiver_timeout: 5s
        wal_sender_timeout: 5s
        wal_retrieve_retry_interval: 200ms
  # Without checksums, a power loss can leave a former primary unable to rewind (journal/hunt.md).
  initdb: [{encoding: UTF8}, {locale: C}, data-checksums]
postgresql:
  listen: $ISOPROOF_HOST:$ISOPROOF_PORT
  connect_address: $ISOPROOF_HOST:$ISOPROOF_PORT
  data_dir: $PWD/data
  pgpass: $PWD/pgpass
  pg_hba: [host all all all trust, host replication all all trust]
  basebackup: {checkpoint: fast}
  authentication:
    superuser: {username: postgres}
    replication: {username: replicator}
YAML
exec patroni patroni.yaml
