# shellcheck shell=bash
# Creates ./data if it is missing, and then executes "$@".
set -euo pipefail
# A starting server deletes the temporary tables in TMPDIR, also those of other nodes.
export TMPDIR=$PWD

if [[ ! -d data ]]; then
  rm -rf data.new
  password=${DATABASE_PASSWORD//\\/\\\\}
  install --mode=600 /dev/stdin init.sql <<SQL
SET NAMES utf8mb4;
ALTER USER root@localhost ACCOUNT LOCK;
CREATE DATABASE \`$DATABASE_NAME\`;
CREATE USER '$DATABASE_USER'@'%' IDENTIFIED BY '${password//\'/\'\'}';
GRANT ALL ON \`$DATABASE_NAME\`.* TO '$DATABASE_USER'@'%';
SQL
  "$1" --no-defaults --initialize-insecure --datadir="$PWD/data.new" --init-file="$PWD/init.sql"
  rm init.sql
  mv data.new data
fi
exec "$@"
