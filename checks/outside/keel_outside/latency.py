"""Long links, made in user space, since not every kernel has `netem`."""
import asyncio
from asyncio.subprocess import DEVNULL, PIPE

from .commands import TIED, SetupError, shell


async def lengthen(link, milliseconds, socket):
    """Puts a delay, give or take a fifth, between a link and the hub. Gives the processes that carry its packets."""
    near, far, bridge = f"near{link}", f"far{link}", f"via{link}"
    await shell("ip", "-batch", "-", stdin=(
        f"tuntap add dev {near} mode tap\ntuntap add dev {far} mode tap\nlink add name {bridge} type bridge\n"
        f"link set {link} master {bridge}\nlink set {near} master {bridge} up\nlink set {far} master hub up\n"
        f"link set {bridge} up\n"))
    switch = await _start("vde_switch", "--hub", "--tap", near, "--sock", str(socket))
    while not (socket / "ctl").exists():
        if switch.returncode is not None:
            raise SetupError(f"vde_switch exited with {switch.returncode}")
        await asyncio.sleep(0.05)
    return [switch, await _start("wirefilter", "-v", f"{socket}:tap://{far}", "-d", f"{milliseconds}+{milliseconds / 5}")]


async def _start(*command):
    """Both programs stop at the end of their input, so that stays open."""
    return await asyncio.create_subprocess_exec(*TIED, *command, stdin=PIPE, stdout=DEVNULL, stderr=DEVNULL)
