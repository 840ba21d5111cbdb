"""Disks that lose what was not flushed. They are ext4 on an image, which the kernel stops with no flush."""
import asyncio

from . import volumes


class PowerFaults:
    async def _on_images(self, brokers):
        for broker in brokers:
            await self.cluster.move_to(broker, "image")
        if await self.steward.recovered():
            await self.sleep(3, 6)

    async def _cut_power(self, brokers):
        for broker in brokers:
            self.cluster.pause(broker)  # So that none sees a write fail.
        for broker in brokers:
            volumes.power_off(broker.volume)
        self.history.note("power", who=[broker.number for broker in brokers])
        await asyncio.gather(*map(self.cluster.stop, brokers))
        for broker in brokers:
            broker.lose_memory()
        await asyncio.gather(*(volumes.power_on(broker.volume) for broker in brokers))

    async def power_cut(self):
        """Of some brokers, perhaps just after a restart at which they have read what they had never flushed."""
        victims = self.rng.sample(self.brokers, self.rng.randint(1, len(self.brokers)))
        await self._on_images(victims)
        if self.rng.random() < 0.4:
            await asyncio.gather(*map(self.cluster.stop, victims))
            await self.revive()
            await self.sleep(0, 2)
        await self._cut_power(victims)
        await self.revive()
        await self.aftershocks()

    async def blackout(self):
        """Of all brokers at once, and perhaps again while they recover."""
        await self._on_images(self.brokers)
        for _ in range(self.rng.choice([1, 2, 3])):
            await self._cut_power(self.brokers)
            await self.revive()
            await self.sleep(0, 4)

    async def failing_disk(self):
        """Every write and flush of a running broker fails. It must stop, and the disk returns with what was flushed."""
        with self.victim() as broker:
            await self._on_images([broker])
            broker.doomed = True
            volumes.power_off(broker.volume)
            await self.steward.stops(broker, "a broker whose writes fail stops")
            await self.cluster.stop(broker)
            broker.doomed = False
            await volumes.power_on(broker.volume)
