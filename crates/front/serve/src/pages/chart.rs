//! The last day's runs, hour by hour.

use cairn_api::jobs::Period;
use maud::{Html, html};

use super::layout::{badge, count, date, table, text};

const HEIGHT: f64 = 100.0;
/// One failure among thousands of runs must still show.
const LEAST_HEIGHT: f64 = 3.0;

pub fn of(hours: &[Period]) -> Html {
    let most = hours.iter().map(|hour| hour.complete + hour.incomplete + hour.failed).max().unwrap_or(0);
    if most == 0 {
        return html! { p.empty { "No backup has run in the last 24 hours." } };
    }
    let rows =
        hours.iter().rev().filter(|hour| hour.complete + hour.incomplete + hour.failed > 0).map(|hour| {
            [
                text(date(hour.began, "%H:%M %Z") + if hour.is_partial { " (in part)" } else { "" }),
                text(hour.complete),
                text(hour.incomplete),
                text(hour.failed),
                text(cairn_units::period(hour.longest)),
                text(cairn_units::bytes(hour.bytes_uploaded)),
            ]
        });
    html! {
        figure {
            svg viewBox={ "0 -7 " (hours.len() * 10) " 107" } preserveAspectRatio="none" role="img"
                aria-label="Runs in each hour. The table below has the numbers." {
                @for (place, hour) in hours.iter().enumerate() { (bar(place, hour, most)) }
            }
            div.axis { @for hour in hours.iter().step_by(6) { span { (date(hour.began, "%H:%M")) } } }
            figcaption {
                (badge("good", "complete")) (badge("warn", "incomplete")) (badge("bad", "failed"))
                span.quiet { "The tallest bar is " (count(most, "run")) "." }
                @if hours.iter().any(|hour| hour.is_partial) {
                    span.quiet { " Pale and earlier hours may lack runs, as only each job's last few are kept." }
                }
            }
        }
        details {
            summary { "Show the numbers" }
            (table(["Hour", "Complete", "Incomplete", "Failed", "Longest run", "Uploaded"], rows, ""))
        }
    }
}

fn bar(place: usize, hour: &Period, most: u64) -> Html {
    let parts = [("good", hour.complete), ("warn", hour.incomplete), ("bad", hour.failed)];
    let stacked = parts.into_iter().filter(|(_, runs)| *runs > 0).scan(HEIGHT, |top, (tone, runs)| {
        let height = (HEIGHT * runs as f64 / most as f64).max(LEAST_HEIGHT);
        *top -= height;
        Some((tone, runs, *top, height))
    });
    html! {
        @for (tone, runs, top, height) in stacked {
            rect class=(tone) opacity=[hour.is_partial.then_some(0.4)] x=(place * 10 + 1) y=(top) width="8" height=(height) {
                title { (date(hour.began, "%H:%M")) ": " (count(runs, "run")) }
            }
        }
    }
}
