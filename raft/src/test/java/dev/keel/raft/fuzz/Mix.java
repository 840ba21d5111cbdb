package dev.keel.raft.fuzz;

import java.util.Random;

/**
 * What a trial has beside crashes and a bad network. A kind that is left out leaves the others more
 * room.
 *
 * @param seeded the group begins from a snapshot, as the child of a split does
 * @param restores proofs are lost, and disks go back
 * @param emptyDisks a disk is lost for good, and comes to count as empty
 * @param acceptsLoss a disk may be lost while another has gone back, so writes may be lost too
 */
record Mix(
    boolean seeded, boolean moves, boolean restores, boolean emptyDisks, boolean acceptsLoss) {
  static Mix draw(Random random) {
    boolean restores = random.nextInt(5) > 0;
    boolean emptyDisks = restores && random.nextInt(3) == 0;
    return new Mix(
        random.nextInt(4) == 0,
        random.nextBoolean(),
        restores,
        emptyDisks,
        emptyDisks && random.nextBoolean());
  }
}
