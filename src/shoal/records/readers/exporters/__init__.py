"""What each known program's rows mean: who spoke, what people were shown, and which rows are notices."""
