# The fault trials changed the network under the browser's tests

Status: fixed.

**How it showed.** A test of the Larkspur app failed now and then, because a page never loaded.

**Cause.** Chromium gives up its loads when an interface comes or goes. The fault trials ran beside it, and made their bridges in the machine's own network namespace. That this caused the failure is likely, and not proven.

**Fix.** The trials start themselves again in network and mount namespaces of their own, and make no interface if they cannot. The test command runs them after all other stages.

**Tests.** `TestTheTrialsAddNoInterfaceToTheHostsNetwork`.

**Cost.** The test command is longer.

**On a phone.** Its network changes too. So the SDK tries three more times to download its worker and its core, and Larkspur keeps a link's code in the tab's
session storage until it has a device. The tests are "a tab takes over although its first download of … is cut off" in `tabs.test.js`, and "a link's code
outlasts a reload until it has been used".
