"""A black-box check of Cistern's promises, written from its documentation alone."""
