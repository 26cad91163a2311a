package mesh

import "testing"

func TestMembersAgreeOnOwnersAndCallThem(t *testing.T) {
	runFleet(t, 20, func(t *testing.T, f *testFleet) {
		for hash := range uint64(50) {
			expected, _ := f.instances[0].FindOwner(hash)
			for index, member := range f.instances {
				owner, isFound := member.FindOwner(hash)
				reply, err := member.CallMember(t.Context(), owner, methodEcho, []byte("payload"))
				if !isFound || owner != expected || err != nil || string(reply) != "payload" {
					t.Fatalf("instance %d, hash %d: owner=%d reply=%q err=%v, expected owner %d", index, hash, owner, reply, err, expected)
				}
			}
		}
	})
}
