# shellcheck shell=bash disable=SC2064
# A trap can end a script with any status. So `trap` has each one begin with a mark of why it runs.
# All of this is joined into one line, without the comments.

# A shell that is handed these functions, as by `declare -f`, lacks this, and marks nothing.
cairn_shell=$$;

# It returns the status that it found, so `cairn_mark EXIT && :` leaves `$?` as it is.
cairn_mark() {
    set -- $? "$1" "${BASH_LINENO[0]}";
    [[ ${cairn_shell-} == "$$" ]] || return "$1";
    case $2:$1:$((BASHPID == $$)):$- in
        # The script may handle a subshell's status, or stop it. After `set +e` only its own status counts.
        EXIT:0:1:*) cairn_has_ended=1 ;;
        EXIT:*:1:*) builtin echo "last line ended with status $1" ;;
        ERR:*:*e*) builtin echo "line $3 ended with status $1" ;;
        # An EXIT trap may signal all that the script has started, and so the script too.
        STOP:*:1:*) [[ ${cairn_has_ended-} ]] || builtin echo "line $3 was stopped by a signal" ;;
    esac >&241;
    return "$1";
};

# POSIX's mode allows no function of this name.
if [[ ! -o posix ]]; then
    trap() {
        [[ ${1-} != -- ]] || shift;
        # A number or `-` in place of the text removes a trap.
        [[ ${2+set} && $1 == *[!0-9]* && $1 != -* ]] || { builtin trap "$@" && :; return $?; };
        local cairn_signal cairn_text cairn_status=0;
        for cairn_signal in "${@:2}"; do
            cairn_signal=${cairn_signal^^};
            case ${cairn_signal#SIG} in
                EXIT | 0) cairn_text="cairn_mark EXIT 2>/dev/null && :; $1" ;;
                ERR) cairn_text="cairn_mark ERR 2>/dev/null && :; $1" ;;
                HUP | INT | QUIT | PIPE | ALRM | TERM | [123] | 1[345]) cairn_text="cairn_mark STOP 2>/dev/null && :; $1" ;;
                # These mustn't run for this function itself.
                RETURN | DEBUG) cairn_text="case \${FUNCNAME-} in trap) ;; *) $1"$'\n;; esac' ;;
                *) cairn_text=$1 ;;
            esac;
            builtin trap -- "$cairn_text" "$cairn_signal" || cairn_status=1;
        done;
        return $cairn_status;
    };
    # It then shares its caller's RETURN and DEBUG traps, as the builtin does.
    declare -ft trap;
fi;
