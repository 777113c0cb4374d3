# The UPnP client failed at routers at which 0.3.0 mapped a port

- **Found by:** a model that tested the new client against mock routers. No release has it.
- **How it showed, and the causes:**
  - Another device of the gateway answered the search first, and the client read only that description.
  - The description had a document type, which the parser refuses by default.
  - A free port had the entry `0.0.0.0:0`, which counted as another host's.
  - The router had only permanent leases, and replaced the description. The node took its own entry for a manual one, mapped further ports, and removed none.
- **Fix:** the client tries each device that answers, accepts a document type without entities, and takes an entry without an address for free. It uses a permanent
  entry that leads to the node as it is, and removes that only if this process has added it.
- **Cost:** a gateway without a usable device takes the search's whole 5 s. After a crash, such a router keeps one entry, which the next start uses.
- **Left:** no build maps a port behind a disconnected first service, error 402 for a finite lease, an unescaped `&`, or a `URLBase` with a host name.
- **Tests:** `device_is_found_behind_another_and_by_the_multicast_host`, `document_type_is_accepted_without_entities`, `entry_without_an_address_is_free`,
  `permanent_entry_of_the_operator_is_not_replaced`, `checks/regressions/upnp_client_refuses_routers.py`.
