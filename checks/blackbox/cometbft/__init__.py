"""A mock CometBFT node, written from the specification and with no code of the product."""
