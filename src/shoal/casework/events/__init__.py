"""Events, and the webhooks that are told of them. docs/events.md is the manual."""
