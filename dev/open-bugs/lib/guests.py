"""Guests without an operating system, under plain QEMU or under a libvirt of the script's own."""

import json
import os
import socket
import subprocess
import tempfile
import threading
from collections.abc import Callable
from typing import Any, TextIO

from lib.case import PATIENCE, Ended, Started, W, attempt, call, finish, put, sh, wait_for
from lib.nodes import argv, must

# The options that give a guest the monitor for `watch`.
WATCHED = "-qmp", f"unix:{W}/watch,server=on,wait=off"


class Monitor:
    def __init__(self, path: str) -> None:
        link = socket.socket(socket.AF_UNIX)
        link.settimeout(PATIENCE)
        wait_for(path, lambda: link.connect_ex(path) == 0)
        self.line: TextIO = link.makefile("rw")
        self.line.readline()
        self.ask("qmp_capabilities")

    def ask(self, command: str, **arguments: object) -> Any:
        print(json.dumps({"execute": command, "arguments": {key.replace("_", "-"): value for key, value in arguments.items()}}), file=self.line, flush=True)
        while "event" in (answer := json.loads(self.line.readline())):
            pass
        assert "return" in answer, answer
        return answer["return"]


class Qemu(Monitor):
    """It has two monitors, and `socket` is the one that is left to Cairn."""

    def __init__(self, *options: str, name: str = "g", daemonize: bool = False) -> None:
        self.socket = f"{W}/{name}.qmp"
        words = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "32", *options]
        for path in (self.socket, f"{W}/{name}.own"):
            words += ["-qmp", f"unix:{path},server=on,wait=off"]
        self.process = Started(words + ["-daemonize"] * daemonize)
        super().__init__(f"{W}/{name}.own")

    def io(self, device: str, *commands: str) -> None:
        """Writes as the guest's disk controller would."""
        for command in commands:
            self.ask("human-monitor-command", command_line=f'qemu-io -d /machine/peripheral/{device}/virtio-backend "{command}"')

    def quit(self) -> None:
        self.ask("quit")
        self.process.wait()

    def backup(self, *options: str) -> Started:
        return begin_saving("g", "--qmp", self.socket, *options)


def virtio(path: str, name: str) -> list[str]:
    return ["-drive", f"file={W}/{path},format={path.rsplit('.', 1)[1]},if=none,id={name}", "-device", f"virtio-blk-pci,drive={name},id={name}0"]


class Libvirt:
    """A session daemon that runs as nobody, so that it uses none of the machine's folders. `virsh` and Cairn find the newest, and `env` leads to this one."""

    def __init__(self) -> None:
        self.home = tempfile.mkdtemp(prefix="")
        put(f"{self.home}/libvirt/qemu.conf", b'stdio_handler = "file"\nmax_core = 0\n')
        call("chown", "-R", "nobody", self.home)
        os.chmod(W, 0o1777)
        os.makedirs("scratch", exist_ok=True)
        os.environ.update(LIBVIRT_DEFAULT_URI=f"qemu+unix:///session?socket={self.home}/libvirt/libvirt-sock", LIBVIRT_AUTOSTART="0")
        self.env = dict(os.environ)
        self.up()

    def up(self) -> None:
        homes = dict.fromkeys(("HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME", "XDG_CACHE_HOME"), self.home)
        self.daemon = Started(["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "/usr/sbin/libvirtd"], env=self.env | homes)
        wait_for("libvirt", lambda: subprocess.run(["virsh", "list"], env=self.env, capture_output=True).returncode == 0)


def image(path: str, pattern: int, size: str = "8M", filled: str = "4M", options: str = "") -> None:
    kind = path.rsplit(".", 1)[1]
    sh(f"qemu-img create -q -f {kind} {options} {path} {size} && qemu-io -f {kind} -c 'write -P {pattern} 0 {filled}' {path} && chmod a+rw {path}")


def drive(path: str, target: str, kind: str | None = None) -> str:
    """The disk's element for `define`. It also lets libvirt's user open the image."""
    os.chmod(path, 0o666)
    return f"<disk type='file'><driver name='qemu' type='{kind or path.rsplit('.', 1)[1]}'/><source file='{W}/{path}'/><target dev='{target}'/></disk>"


def define(name: str, devices: str, *options: str, boot: str = "") -> None:
    """QEMU gets the `options` besides libvirt's, and `boot` goes into the element `os`."""
    words = "".join(f"<qemu:arg value='{word}'/>" for word in options)
    definition = (
        f"<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>{name}</name><memory unit='MiB'>32</memory>"
        f"<os><type arch='x86_64'>hvm</type>{boot}</os><features><acpi/></features><devices>{devices}</devices><qemu:commandline>{words}</qemu:commandline></domain>"
    )
    put("guest.xml", definition.encode())
    sh("virsh define guest.xml")


def ask_guest(name: str, command: str) -> Any:
    return json.loads(call("virsh", "qemu-monitor-command", name, command))["return"]


def guest_io(name: str, command: str) -> None:
    """Reads or writes as the disk controller of libvirt's guest would."""
    for each in (command, "flush"):
        call("virsh", "qemu-monitor-command", name, "--hmp", f'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "{each}"')


def watch() -> Callable[[str], None]:
    """Listens to a guest that has the options WATCHED. Returns a function that waits until a job of QEMU's gets some status."""
    line = Monitor(f"{W}/watch").line

    def wait(status: str) -> None:
        while json.loads(line.readline()).get("data", {}).get("status") != status:
            pass
        threading.Timer(0.2, line.close).start()

    return wait


def begin_saving(name: str, *options: str) -> Started:
    return Started(argv("h", "--json", "vm", "backup", name, "--scratch", f"{W}/scratch", *options))


def join_pool(*members: str) -> None:
    for name in members:
        must("admin", "host", "add", "pool", "--member", name, "--out", f"{name}.toml")


def begin_saving_on(member: str, *options: str) -> Started:
    return Started(argv(member, "--json", "vm", "backup", "g", "--job", "guests", "--machine", member, "--scratch", f"{W}/scratch-{member}", *options))


def save_guest(name: str, *options: str) -> Ended:
    return finish(begin_saving(name, *options))


def differs(raw: str, other: str) -> bool:
    return attempt(f"qemu-img compare -q -U -f raw '{raw}' '{other}'").returncode != 0
