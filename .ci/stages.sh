# Runs named stages side by side, one for every four cores, and times them. A stage's output is printed when it ends.

width=$((($(nproc) + 3) / 4))
logs=$(mktemp -d)
declare -A running=()
stages=()

# Ctrl-C reaches the stages too, and they have nodes to stop.
trap 'wait; exit 130' INT
trap 'rm -rf "$logs"' EXIT

# stage NAME COMMAND...: starts it as soon as there is room.
stage() {
  local name=$1
  while ((${#running[@]} >= width)); do reap; done
  echo "--- $name began at $SECONDS s"
  (
    trap - INT
    began=$SECONDS
    trap 'echo $? $began $((SECONDS - began)) >"$logs/$name.end"' EXIT
    "${@:2}"
  ) >"$logs/$name" 2>&1 </dev/null &
  running[$name]=$!
  stages+=("$name")
}

# Waits a moment, and prints the stages that have ended.
reap() {
  local name
  sleep 0.2
  for name in "${!running[@]}"; do
    ! kill -0 "${running[$name]}" 2>/dev/null || continue
    unset "running[$name]"
    cat "$logs/$name"
    echo "--- $(outcome "$name")"
  done
}

await_all() {
  while ((${#running[@]})); do reap; done
}

has_passed() { grep -qs '^0 ' "$logs/$1.end"; }

outcome() {
  local verdict=FAILED began=? took=?
  [[ ! -f $logs/$1.end ]] || read -r _ began took <"$logs/$1.end"
  ! has_passed "$1" || verdict=passed
  printf '%-36s %s in %4s s, from %4s s\n' "$1" "$verdict" "$took" "$began"
}

all_have_passed() {
  local name
  for name in "${stages[@]}"; do has_passed "$name" || return 1; done
}

# Waits for every stage, lists them, and fails if one did.
conclude() {
  local name
  await_all
  echo
  for name in "${stages[@]}"; do outcome "$name"; done
  echo "In all: $SECONDS s, with up to $width stages at a time."
  all_have_passed
}
