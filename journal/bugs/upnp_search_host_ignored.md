# Routers built on libupnp ignored the search

- **Found by:** a model that tested port mapping with a device on libupnp 1.8.4.
- **How it showed:** the node logged "does not answer the search", and stayed undialable.
- **Cause:** libupnp drops a search whose `Host` is not the multicast group.
- **Fix:** the node sends both forms, and still only to the gateway.
- **Cost:** three more datagrams.
- **Tests:** `device_is_found_behind_another_and_by_the_multicast_host`, `checks/regressions/upnp_search_host_ignored.py`.
