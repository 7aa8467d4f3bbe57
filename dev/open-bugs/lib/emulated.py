"""Runs shell scripts in the emulated machine of dev/guest, whose kernel has LVM, F2FS and ZFS."""

import os
from typing import NoReturn

from lib.case import CONTROL, SOURCE, Started, call, finish, verdict
from lib.nodes import BIN

PRELUDE = r"""
set +eu +o pipefail; unset CAIRN_SETTLE_SECONDS
must() { "$@" >/tmp/must.log 2>&1 || { cat /tmp/must.log; echo "this failed: $*"; exit 2; }; }
make_fs() { must "mkfs.$1" -q "$2"; must mount --mkdir "$2" "$3"; }
# make_job NAME PATH [LINE]...: the job takes a snapshot of the volume.
make_job() { printf '%s\n' '[[job]]' "name = \"$1\"" "paths = [\"$2\"]" 'snapshot = true' "${@:3}" >/etc/cairn/jobs.toml; }
start_seals() {
    must cp /share/packaging/systemd/cairn-seal*.service /usr/lib/systemd/system; must cp /share/packaging/seal/*.rules /usr/lib/udev/rules.d
    must systemctl add-wants multi-user.target cairn-seal.service; must systemctl start data.mount cairn-seal
}
trap 'echo "exit $?"' EXIT
"""


def judge_in_guest(*scripts: str) -> NoReturn:
    """The guest restarts between the scripts. The last exits 1 if the bug shows, and its last line says how. The folder `share` is the guest's /share."""
    os.makedirs("share", exist_ok=True)
    call("cp", "-r", f"{SOURCE}/packaging", "share")
    whole = (f"CONTROL={int(CONTROL)}{PRELUDE}{script}" for script in scripts)
    done = finish(Started([f"{os.path.dirname(BIN)}/examples/run-scripts", BIN, "share", *whole]), 2400)
    *_, line, code = ["", "", *done.out.splitlines()]
    assert code in ("exit 0", "exit 1"), done.err[-1000:] + done.out[-1000:]
    verdict(code == "exit 1", line)


def judge_seal(kind: str, fault: str) -> NoReturn:
    """Saves a volume of that kind, runs `fault`, which arranges for a file on it to be overwritten, restarts, and saves it again."""
    before = f"""
        must mkfs.{kind} -q /dev/vdb; mkdir /data; echo '/dev/vdb /data {kind} defaults 0 0' >>/etc/fstab; start_seals
        mkdir /data/db; for i in 1 2 3; do yes old | head -c 100000 >/data/db/table$i; done; sync; sleep 3
        CAIRN_SETTLE_SECONDS=0 must cairn backup /data/db
    """
    after = """
        systemctl start cairn-seal; must grep -q '^new' /data/db/table1
        CAIRN_SETTLE_SECONDS=0 cairn backup /data/db; code=$?
        [ $code = 0 ] || [ $code = 3 ] || exit 2
        saved=$(cairn dump latest /data/db/table1 | sed -n 1p)
        echo "the backup exits $code, and holds '$saved' where the disk has 'new'"
        [ "$saved" = new ] || [ $code = 3 ]
    """
    judge_in_guest(before + fault, after)
