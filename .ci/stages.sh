# Runs named stages side by side, each as soon as those that it needs have passed, and times them. A stage's output is
# printed when it ends.

width=$((($(nproc) + 2) / 3))
logs=$(mktemp -d)
declare -A running=() needs=() commands=()
stages=()
waiting=()

# Ctrl-C reaches the stages too, and they have nodes to stop.
trap 'wait; exit 130' INT
trap 'rm -rf "$logs"' EXIT

# stage NAME "NEEDED..." COMMAND...: of the stages that are ready, the first to be declared starts first.
stage() {
  [[ ! -v needs[$1] ]] || { echo "Two stages are named $1." && exit 1; }
  needs[$1]=$2
  commands[$1]=$(printf '%q ' "${@:3}")
  stages+=("$1")
  waiting+=("$1")
}

has_ended() { [[ -f $logs/$1.end && ! -v running[$1] ]]; }
has_passed() { grep -qs '^0 ' "$logs/$1.end"; }

start() {
  local name=$1
  echo "--- $name began at $SECONDS s"
  (
    trap - INT
    # A command that fails ends the function's own variables before the trap runs.
    began=$SECONDS ending=$logs/$name.end
    trap 'echo $? $began $((SECONDS - began)) >"$ending"' EXIT
    eval "${commands[$name]}"
  ) >"$logs/$name" 2>&1 </dev/null &
  running[$name]=$!
}

start_those_that_are_ready() {
  local name needed ready still=()
  for name in "${waiting[@]}"; do
    ready=$((${#running[@]} < width))
    for needed in ${needs[$name]}; do
      if ! has_ended "$needed"; then
        ready=0
      elif ! has_passed "$needed"; then
        echo "Not run, since $needed has failed." | tee "$logs/$name" >"$logs/$name.end"
        continue 2
      fi
    done
    if ((ready)); then start "$name"; else still+=("$name"); fi
  done
  waiting=("${still[@]}")
}

print_those_that_have_ended() {
  local name
  for name in "${!running[@]}"; do
    ! kill -0 "${running[$name]}" 2>/dev/null || continue
    unset "running[$name]"
    [[ -f $logs/$name.end ]] || echo "It was killed." >"$logs/$name.end"
    cat "$logs/$name"
    echo "--- $(outcome "$name")"
  done
}

# await NAME...: runs stages until these have ended.
await() {
  local name
  for name in "$@"; do
    until has_ended "$name"; do
      start_those_that_are_ready
      sleep 0.2
      print_those_that_have_ended
    done
  done
}

outcome() {
  local verdict=FAILED status began took
  read -r status began took <"$logs/$1.end"
  ! has_passed "$1" || verdict=passed
  if [[ $status =~ ^[0-9]+$ ]]; then
    printf '%-36s %s in %4s s, from %4s s\n' "$1" "$verdict" "$took" "$began"
  else
    printf '%-36s %s. %s\n' "$1" "$verdict" "$(<"$logs/$1.end")"
  fi
}

# Waits for every stage, lists them, and fails if one did.
conclude() {
  local name failed=0
  await "${stages[@]}"
  echo
  for name in "${stages[@]}"; do
    outcome "$name"
    has_passed "$name" || failed=1
  done
  echo "In all: $SECONDS s, with up to $width stages at a time."
  return "$failed"
}
