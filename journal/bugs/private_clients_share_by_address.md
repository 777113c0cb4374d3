# A private subnet gets an uplink share for each address (open)

- **Found by:** a model that compared the documents. It was not run.
- **How it showed:** the threat model applies limits by subnet, public or private, but a `ClientGroup` is one address in a
  private or loopback network. One host with many such addresses therefore gets many shares.
- **Cause:** a whole local network is often one subnet, whose honest nodes would otherwise have one share in all.
- **Fix:** none was tried yet.
- **Test:** none.
