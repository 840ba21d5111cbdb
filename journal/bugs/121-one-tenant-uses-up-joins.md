# 121. One token's flood of joins has other tenants' joins refused

**Showed:** once one caller of a gateway has 10,000 members in a vnode, another's join there is refused as `OVERLOADED`. Promise S13 says that a flood fails no well-behaved call.
By reading, a token can use up a vnode's [memory for groups](69-fine-cursors.md) in the same way, without a gateway. No broker stops, and the members that have joined go on.

**Cause:** members are counted by connection, and a gateway's callers share one. Groups are counted by vnode. Nothing is counted by token.

**Open:** a fix needs each group and member to carry its token's owner into the replicated state, and a quota for each owner. It was not tried. Revoking the token ends the flood, and its members then expire; its groups must be deleted.

**Test:** `RunawayMemberTest.oneCallerOfAGatewayLeavesRoomForAnother`, expected to fail. Its control has 1,000 members.

**Cost:** none.
