"""The measured hot spots, in C. Each .c file is one module, and its .pyi file says what it does."""
