# shellcheck shell=bash
# Creates ./data if it is missing, as a copy of PRIMARY_HOST if that is set. Then executes "$@".
set -euo pipefail
export PATH=$INSTALLATION_DIRECTORY/bin:$PATH PGPASSWORD=$DATABASE_PASSWORD LC_ALL=C

initialize_primary() {
  local method=scram-sha-256
  initdb --pgdata=data.new --username="$DATABASE_USER" --encoding=UTF8 --auth=$method \
    --pwfile=<(printf '%s\n' "$DATABASE_PASSWORD")
  printf 'host %s all all %s\n' all $method replication $method >data.new/pg_hba.conf
  postgres --single -D data.new template1 <<<"CREATE DATABASE \"$DATABASE_NAME\""
}

copy_primary() {
  local address=(--host="$PRIMARY_HOST" --port="$PRIMARY_PORT" --username="$DATABASE_USER")
  until pg_isready --quiet "${address[@]}" --dbname="$DATABASE_NAME"; do sleep 0.2; done
  # pg_basebackup --create-slot reserves WAL too late: another replica's checkpoint can remove it.
  psql "${address[@]}" --no-psqlrc --no-password --dbname="$DATABASE_NAME" --command="
    SELECT pg_create_physical_replication_slot('$SLOT_NAME', true)
    WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '$SLOT_NAME')"
  pg_basebackup "${address[@]}" --no-password --pgdata=data.new --checkpoint=fast --slot="$SLOT_NAME"
  # --write-recovery-conf would store the password. The WAL receiver inherits PGPASSWORD instead.
  touch data.new/standby.signal
  cat >>data.new/postgresql.conf <<SETTINGS
primary_conninfo = 'host=$PRIMARY_HOST port=$PRIMARY_PORT user=$DATABASE_USER'
primary_slot_name = '$SLOT_NAME'
SETTINGS
}

if [[ ! -d data ]]; then
  rm -rf data.new
  if [[ -n ${PRIMARY_HOST:-} ]]; then copy_primary; else initialize_primary; fi
  mv data.new data
fi
exec "$@"
