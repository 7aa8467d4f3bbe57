//! A host removes its own copies of what has been erased.

use super::*;

impl Site {
    fn erase(&self, path: &str, option: &str) -> Result<()> {
        self.cluster
            .admin()
            .run(&["erase", "--host=web1", "--path", &self.home(path), option])?
            .ok()
            .map(drop)
    }

    /// A server looks for erasures when it starts, and then each minute.
    fn restart_server(&mut self) -> Result<()> {
        self.server.process.0.kill()?;
        self.server.process.0.wait()?;
        self.server = Server::start(&self.web, self.folder.path().into(), &[])?;
        Ok(())
    }

    /// Returns once the tasks' `is_erased` and `can_undo` are these.
    fn wait_for_points<const N: usize>(&mut self, tasks: [&Value; N], wanted: [[bool; 2]; N]) -> Result<()> {
        self.restart_server()?;
        wait_for("the undo points", || {
            let now = tasks.iter().map(|task| self.server.ended(task)).collect::<Result<Vec<_>>>()?;
            let states = now.iter().map(|task| ["is_erased", "can_undo"].map(|field| task[field] == true));
            Ok(states.eq(wanted).then_some(()))
        })
    }
}

#[test]
fn an_undo_point_with_erased_files_is_named_and_goes_once_the_erasure_is_final() -> Result<()> {
    let Some(mut site) = Site::start(&[])? else { return Ok(()) };
    site.cluster.admin().wait_upgraded()?;
    site.back_up()?;
    let overwrite = |site: &Site, file: &str, text: &str| {
        site.shell(ANN, &format!("echo '{text}' >home/ann/{file}"))?;
        site.restore(text, "merge", "ann")
    };
    let kept = |site: &Site| site.shell(0, "cat state/undo/*.data | sort");
    let (mail, page) =
        (overwrite(&site, "mail/1", "a secret")?, overwrite(&site, "www/index.html", "a page")?);
    let (sound, named, removed) = ([false, true], [true, true], [true, false]);

    site.erase("ann/mail", "--yes")?;
    site.wait_for_points([&mail, &page], [named, sound])?;
    site.erase("ann/mail", "--undo")?;
    site.wait_for_points([&mail, &page], [sound, sound])?;
    assert_eq!(kept(&site)?, "a page\na secret\n");

    // The snapshot's record then names only the second of these.
    site.erase("ann/mail", "--yes").and_then(|()| site.erase("bob", "--yes"))?;
    site.back_up()?;
    let later = overwrite(&site, "mail/1", "newer mail")?;
    site.cluster.admin().run(&["gc", "--purge"])?.ok()?;
    site.wait_for_points([&mail, &page, &later], [removed, sound, sound])?;
    assert_eq!(kept(&site)?, "a page\nnewer mail\n");
    Ok(())
}

#[test]
fn the_next_backup_of_any_job_clears_the_cache_once() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.cluster.admin().wait_upgraded()?;
    let cache = site.cluster.path("own-cache");
    let back_up = |home| site.web.run(&["backup", "--cache-dir", text(&cache), &site.home(home)])?.ok();
    let has =
        |name| site.shell(0, &format!("grep -rl {name} {} || true", text(&cache))).map(|it| !it.is_empty());
    back_up("bob")?;
    assert!(has("orders.csv")?);
    site.erase("bob/orders.csv", "--yes")?;
    back_up("ann/www")?;
    assert!(!has("orders.csv")?);
    back_up("ann/www").and_then(|_| back_up("ann/mail"))?;
    assert!(has("cat.jpg")?);
    Ok(())
}
