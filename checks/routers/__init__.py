"""The check of simultaneous opens through NAT routers."""
