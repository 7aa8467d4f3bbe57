//! `cairn serve`: the JSON API and the web pages.
