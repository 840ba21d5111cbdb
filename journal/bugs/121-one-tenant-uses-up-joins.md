# 121. One token's flood of joins had other tenants' joins refused

**Showed:** once one caller of a gateway had 10,000 members in a vnode, another's join there was refused as `OVERLOADED`. Promise S13 says that a flood fails no well-behaved call.
A token could use up a vnode's [memory for groups](69-fine-cursors.md) in the same way, without a gateway.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** members were counted by connection, and a gateway's callers share one. Groups were counted by vnode. Nothing was counted by token.

**Fix:** a join carries its token's owner, and a group is charged to the owner that made it. A connection's members are counted for each owner. In `GroupBudget` an owner must leave free a third of what it holds to make a group,
and a seventh to add a member. A fixed quota would waste most of a vnode that has one tenant. With this rule a flood leaves an eighth of what it found free, and whoever holds less than the flood can still add members.
[Replacing a member](129-budget-below-use.md) needs no room.

The siblings have the same rule. An owner leaves free an eighth as many producers' names as it holds in a vnode, and a seventh as many ranges, and a topic's limit on names is for each owner.

**Test:** `RunawayMemberTest.oneCallerOfAGatewayLeavesRoomForAnother`, whose joins now name their owners as a gateway's do; `GroupBudgetTest.anOwnerThatTakesAllThatItCanLeavesRoomForAnother`; `GroupOwnershipTest`; `ProducerBudgetTest.anOwnerThatTakesAll*`.

**Cost:** a new field in `Join`, `ClaimName` and `CreateTopic`, in their Raft entries and in the snapshot. An owner that is alone can use about seven eighths of each budget, and not all. Beside a flood, an owner that holds over a quarter of a vnode can make no more groups there.
