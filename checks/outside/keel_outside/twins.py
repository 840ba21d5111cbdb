"""A second process with a running broker's id or disk, as an operator's slip would start it."""
import asyncio
import shutil

from .cluster import Broker


class TwinFaults:
    async def namesake(self):
        """It has the id, and an empty directory."""
        async def prepare(original, twin):
            pass
        await self._double(prepare, "a broker with a running broker's id stops")

    async def clone(self):
        """It has a snapshot of the disk."""
        async def prepare(original, twin):
            await self.snapshot(original, twin.data)
            await self.sleep(0, 3)
        await self._double(prepare, "a copy of a running broker's disk stops")

    async def same_directory(self):
        async def prepare(original, twin):
            twin.data = original.data
        await self._double(prepare, "a broker on a running broker's directory stops")

    async def _double(self, prepare, goal):
        """Clients use the twin while it lives. Then the original restarts, and must still be the broker."""
        spare = next((slot for slot in self.cluster.slots if slot not in self.brokers), None)
        if not spare or not await self.steward.replicated():
            return
        directory = spare.log.parent / f"twin{next(self.serial)}"
        with self.victim() as original:
            twin = Broker(spare.number, directory, original.zone)
            twin.id, twin.holder, twin.log, twin.doomed = original.id, spare.holder, directory.with_suffix(".log"), True
            twin.volume.mkdir(parents=True)
            await prepare(original, twin)
            await self.cluster.start(twin)
            using = self.w.spawn(self._use(twin))
            await self.steward.stops(twin, goal)
            await self.cluster.stop(twin)
            await using
            await self.cluster.stop(original)
            await self.cluster.start(original)
        await asyncio.to_thread(shutil.rmtree, directory)
        await self.steward.recovered()

    async def _use(self, twin):
        w, rng = self.w, self.w.random("twin", twin.log.name)
        while twin.state == "up":
            topic = rng.choice(self.steward.topics)
            w.spawn(w.api.produce(twin, topic, w.records(rng, rng.choices(w.keys(topic), k=2))))
            w.spawn(w.api.read(twin, topic, "latest", 10, 200))
            await asyncio.sleep(0.05)
