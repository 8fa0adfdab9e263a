# Four of Nova's answers were misread

**Found by** reading Nova's source beside the code that calls it. None was seen on a real cloud.

| what Nova does | what went wrong | fix |
| --- | --- | --- |
| It drops a node with no service from a page, and gives a short page no link | Beyond 1,000 hosts, the rest vanished | The list goes on from its last id until a page brings nothing new |
| Placement limits one guest by `max_unit`, whatever the host overcommits | A guest was planned for a host that is smaller than it | A size that some host does not allow becomes a need, and the others get its label |
| It lists a down cell's services with no id or state, and omits their hosts | A drain sent `PUT /os-services/`, and the hosts left the cloud's rows | Such a host is kept and closed, with that reason, and is not called empty |
| It gives an action's reasons only from API 2.84 | A refusal had no reason | The refusal names the request to look for in Nova's logs |

A field on `Host` for the largest guest would have reached the planner, the ledger and the site's files. Needs and labels already do, and an import keeps them.
Labels by each host's limit would be as many as the hosts, whose memory differs by a few MB. Labels by the servers' sizes are as few as the flavors.

**Tests.** `CloudInventoryTest` and `NovaTest`, on a mock that answers in those ways.
