"""The volumes on which brokers keep their directories. One in memory can be filled, and one on an image can lose power."""
import asyncio
import fcntl
import os
import shutil
import struct
import subprocess

from .commands import SetupError, shell

ROOMY = 4 << 30  # The size of a volume while it is not meant to be full.
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # Linux's FS_IOC_SHUTDOWN, and its flag NOLOGFLUSH.


def image_of(volume):
    return volume.with_suffix(".image")


def kind_of(volume):
    return "image" if image_of(volume).exists() else "memory" if os.path.ismount(volume) else "plain"


async def convert(volume, kind):
    """Keeps the files, and leaves them flushed. No broker may be using them."""
    parked = volume.with_suffix(".parked")
    await shell("cp", "-a", "--sparse=never", str(volume), str(parked))
    await release(volume)
    shutil.rmtree(volume)
    volume.mkdir()
    if kind == "memory":
        await shell("mount", "-t", "tmpfs", "-o", f"size={ROOMY}", "volume", str(volume))
    else:
        await shell("mkfs.ext4", "-q", str(image_of(volume)), f"{4 * ROOMY >> 20}M")
        await _mount_image(volume)
    await shell("cp", "-a", "--sparse=never", f"{parked}/.", str(volume))
    await shell("sync", "--file-system", str(volume))
    shutil.rmtree(parked)


async def release(volume):
    if os.path.ismount(volume) or kind_of(volume) == "image":
        await shell("umount", "--lazy", str(volume))
    image_of(volume).unlink(missing_ok=True)


def flush(volume):
    """Makes what the tool itself has done to the files outlast a power cut."""
    if kind_of(volume) == "image":
        subprocess.run(["sync", "--file-system", volume], check=True)


def power_off(volume):
    """From now on every write fails, and the image gets nothing that has not yet reached it."""
    descriptor = os.open(volume, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
    finally:
        os.close(descriptor)


async def power_on(volume):
    await shell("umount", str(volume))
    await _mount_image(volume)


async def _mount_image(volume):
    await shell("mount", "-o", "loop,noinit_itable", str(image_of(volume)), str(volume))


async def leave_free(volume, free):
    """As if something else took all but `free` bytes of a volume in memory. With None, all the space is given back."""
    for _ in range(20):
        size = ROOMY if free is None else shutil.disk_usage(volume).used + free
        try:
            return await shell("mount", "-o", f"remount,size={size}", str(volume))
        except SetupError:  # The broker has written more meanwhile.
            await asyncio.sleep(0.01)
