# The heads
