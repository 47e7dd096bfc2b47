#!/usr/bin/env bash
# Times `directory apply` on a relay of its own: a first run, a repeat, a day's changes, and then single changes.
# Usage: workloads/directory.sh PROGRAM [USERS [TEAMS]]
set -euo pipefail
program=$(realpath "$1") users=${2:-12000} teams=${3:-8000}
folder=$(mktemp -d) && cd "$folder"

# Each team has six people, and some people are in many teams. On the second day one person in 240 has been
# replaced by a newcomer, and one team in 32 has another member.
for day in 0 1; do
  awk -v users="$users" -v teams="$teams" -v day=$day '
    function person(n) { return day && n % 240 == 239 ? n + users : n }
    BEGIN {
      srand(1); print "id,name,circle,role"
      for (n = 0; n < users; n++) print person(n) ",Nurse " person(n) ",,"
      for (team = 0; team < teams; team++) for (place = 0; place < 6; place++) {
        n = int(rand() ^ 2 * users / 6) * 6 + place
        if (day && team % 32 == 0 && place == 5) n = (n + 6) % users
        print person(n) ",Nurse " person(n) ",team " team "," (place ? "member" : "manager")
      }
    }' > day$day.csv
done

port=$(python3 -c 'import socket; it = socket.create_server(("127.0.0.1", 0)); print(it.getsockname()[1])')
"$program" relay --data relay --listen "127.0.0.1:$port" > relay.log 2>&1 &
trap 'kill $!; wait; rm -rf "$folder"' EXIT
until (: > "/dev/tcp/127.0.0.1/$port") 2> /dev/null; do sleep 0.1; done
echo "CREATE TABLE note (id TEXT PRIMARY KEY);" > schema.sql
"$program" -C ada init --relay "ws://127.0.0.1:$port" --schema schema.sql --user ada > /dev/null 2>&1

timed() { local TIMEFORMAT="$1: %R s, %U s of processor"; shift; time "$@" > /dev/null; }
timed "first run" "$program" -C ada directory apply day0.csv
timed "repeat" "$program" -C ada directory apply day0.csv
timed "a day's changes" "$program" -C ada directory apply day1.csv --revoke
for team in $(seq 0 99); do "$program" -C ada circle add "team $team" "Nurse $((users - 2))" > /dev/null 2>&1; done
timed "a sync of 100 adds" "$program" -C ada sync
timed "a sync of nothing" "$program" -C ada sync
"$program" -C ada directory apply day1.csv --dry-run
