# Runs named stages side by side, each as soon as it may start, and times them. A stage's output is printed when it ends.
#
# Declare groups and their stages, then call `run_stages` and `summarise`. A group bounds how many of its stages run at once, and can wait for
# other groups to end. Those only share out the machine. What a stage *needs* must have passed, and is run with it when it is chosen.

cores=$(nproc)
# A small machine would otherwise run a stage of every group at once.
most_stages=$((cores < 16 ? (cores + 2) / 3 : cores - 8))
logs=$(mktemp -d)
memory=
declare -gA running=() needs=() commands=() group_of=() ended=()
declare -gA width=() niceness=() earlier_groups=() running_in=() unfinished_in=()
stages=()
waiting=()

# Ctrl-C reaches the stages too, and they have nodes to stop.
trap 'wait; exit 130' INT
trap 'rm -rf "$logs" ${memory:+"$memory"}' EXIT

# Makes the folder that `in_memory` uses, if the machine has memory to spare and programs may run from there.
make_folder_in_memory() {
  local spare_kb=16000000
  [[ $(findmnt -no FSTYPE,OPTIONS /dev/shm 2>/dev/null) == tmpfs* && $(findmnt -no OPTIONS /dev/shm) != *noexec* ]] || return 0
  (($(df --output=avail /dev/shm | tail -n 1) > spare_kb)) || return 0
  (($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) > 3 * spare_kb)) || return 0
  memory=$(mktemp -d /dev/shm/XXXXXX)
  # PostgreSQL runs as another user.
  chmod 711 "$memory"
}

# in_memory COMMAND...: keeps its temporary files off the disk. The suites sync some 400,000 times, and on one disk each would
# wait for all the others. It is not for a test that times a fault by the clock, since the wait for a disk is part of that test.
in_memory() {
  [[ -z $memory ]] || local -x TMPDIR=$memory
  "$@"
}

# group NAME CORES-FOR-EACH-STAGE NICENESS "EARLIER-GROUP...": the stages that follow belong to it.
# At a niceness of 19 they run only on cores that are otherwise idle.
group() {
  current_group=$1
  width[$1]=$(((cores + $2 - 1) / $2))
  niceness[$1]=$3
  earlier_groups[$1]=$4
  running_in[$1]=0
  unfinished_in[$1]=0
}

# stage NAME "NEEDED..." COMMAND...: of the stages that are ready, the first to be declared starts first.
stage() {
  local needed
  [[ ! -v needs[$1] ]] || { echo "Two stages are named $1." && exit 1; }
  for needed in $2; do
    [[ -v needs[$needed] ]] || { echo "$1 needs $needed, which must be declared before it." && exit 1; }
  done
  needs[$1]=$2
  commands[$1]=$(printf '%q ' "${@:3}")
  group_of[$1]=$current_group
  stages+=("$1")
}

# choose PATTERN...: keeps only the stages or groups that match a shell pattern, and what they need.
choose() {
  local pattern name needed index found kept=()
  local -A chosen=()
  for pattern in "$@"; do
    found=0
    for name in "${stages[@]}"; do
      # shellcheck disable=SC2053
      [[ $name != $pattern && ${group_of[$name]} != "$pattern" ]] || chosen[$name]=1 found=1
    done
    ((found)) || { echo "No stage is named $pattern. \`./run test list\` names them." >&2 && exit 2; }
  done
  for ((index = ${#stages[@]} - 1; index >= 0; index--)); do
    name=${stages[index]}
    [[ -v chosen[$name] ]] || continue
    for needed in ${needs[$name]}; do chosen[$needed]=1; done
    kept=("$name" "${kept[@]}")
  done
  stages=("${kept[@]}")
}

list_stages() {
  local name
  for name in "${stages[@]}"; do printf '%-12s %s\n' "${group_of[$name]}" "$name"; done
}

has_passed() { [[ ${ended[$1]:-} == passed* ]]; }

start() {
  local name=$1 group=${group_of[$1]}
  echo "--- $name began at $SECONDS s"
  (
    trap - INT
    # A command that fails ends the function's own variables before the trap runs.
    began=$SECONDS ending=$logs/$name.end
    trap '{ echo $? $began $((SECONDS - began)) && times; } >"$ending"' EXIT
    renice "$(($(nice) + ${niceness[$group]}))" -p "$BASHPID" >/dev/null
    # However nice it is, a thread would finish its turn of some milliseconds while a server that has woken waits.
    ((niceness[$group] < 19)) || chrt --idle --pid 0 "$BASHPID" || true
    eval "${commands[$name]}"
  ) >"$logs/$name" 2>&1 </dev/null &
  running[$name]=$!
  ((++running_in[$group]))
}

# end NAME OUTCOME
end() {
  ended[$1]=$2
  ((unfinished_in[${group_of[$1]}]--))
  printf -- '--- %-36s %s\n' "$1" "$2"
}

has_room() {
  local group=$1 earlier
  ((${#running[@]} < most_stages && running_in[$group] < width[$group])) || return
  for earlier in ${earlier_groups[$group]}; do ((unfinished_in[$earlier] == 0)) || return; done
}

start_those_that_are_ready() {
  local name needed is_ready still=()
  for name in "${waiting[@]}"; do
    is_ready=1
    for needed in ${needs[$name]}; do
      if [[ ! -v ended[$needed] ]]; then
        is_ready=0
      elif ! has_passed "$needed"; then
        end "$name" "FAILED. Not run, since $needed has failed."
        continue 2
      fi
    done
    if ((is_ready)) && has_room "${group_of[$name]}"; then start "$name"; else still+=("$name"); fi
  done
  waiting=("${still[@]}")
}

# The processor time is that of the processes which the stage waited for, so it leaves out a cluster's nodes.
outcome() {
  [[ -s $logs/$1.end ]] || { echo "FAILED. It was killed." && return; }
  awk -F '[ ms]+' 'NR == 1 { verdict = $1 ? "FAILED" : "passed"; began = $2; took = $3; next } { used += 60 * ($1 + $3) + $2 + $4 }
    END { printf "%s in %4d s, from %4d s, with %4d s of processor time\n", verdict, took, began, used }' "$logs/$1.end"
}

print_those_that_have_ended() {
  local name
  for name in "${!running[@]}"; do
    ! kill -0 "${running[$name]}" 2>/dev/null || continue
    unset "running[$name]"
    ((running_in[${group_of[$name]}]--))
    cat "$logs/$name"
    end "$name" "$(outcome "$name")"
  done
}

run_stages() {
  local name
  waiting=("${stages[@]}")
  for name in "${stages[@]}"; do ((++unfinished_in[${group_of[$name]}])); done
  while ((${#ended[@]} < ${#stages[@]})); do
    start_those_that_are_ready
    sleep 0.2
    print_those_that_have_ended
  done
}

# Only the end of a long log may be kept, so it must say what failed. Rust names the failed tests last, after their output.
repeat_failure() {
  [[ -s $logs/$1 ]] || return 0
  echo "--- From the output of $1:"
  { grep -a -m 4 -A 4 -E 'panicked at|^ *--- FAIL|^(FAIL|ERROR): |^ *✖' "$logs/$1" || true; tail -n 15 "$logs/$1"; } | cut -c 1-200
}

# Lists the stages, and fails if one did.
summarise() {
  local name failed=()
  echo
  for name in "${stages[@]}"; do
    printf '%-36s %s\n' "$name" "${ended[$name]}"
    has_passed "$name" || failed+=("$name")
  done
  echo "In all: $SECONDS s on $cores cores."
  ((${#failed[@]})) || return 0
  for name in "${failed[@]}"; do repeat_failure "$name"; done
  echo "To run only those that failed: ./run test ${failed[*]}"
  return 1
}
