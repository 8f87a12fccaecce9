"""A person signs in to the console through a real provider, and is offered what their roles allow."""

import test_people
from browser import ENTER, TAB, Browser
from campus import until


class ConsoleSignInTest(test_people.ThreeBuildings):
    start_provider, configure = test_people.SignInTest.start_provider, test_people.SignInTest.configure

    def test_a_person_returns_to_the_page_they_opened_works_within_their_scope_and_signs_out(self):
        self.start_campus()
        self.start_provider()
        browser = Browser(self.folder)
        self.addCleanup(browser.close)
        browser.open(self.console + "#points?search=fan")
        browser.click("#sign-in-provider")
        browser.type("[name=login]", "ann+ward+visitors\n")
        browser.await_text("#who", r"ann \(operator@b03, viewer@b04\)")
        browser.await_text("#total", "^3 of 3$")
        self.assertEqual(browser.evaluate("location.href"), self.console + "#points?search=fan")
        self.assertEqual(browser.texts(".tree a span:first-child"), ["b03", "b04"])
        self.assertEqual(browser.texts("td.buttons"), ["Override", "Override", ""])

        browser.enter("[data-action=override]")
        browser.keys("5", TAB, TAB, "noise", ENTER)
        browser.await_text(".points", "client:ann")
        for page in browser.evaluate("[...document.querySelectorAll('#pages a')].map(tab => tab.hash)"):
            browser.click(f"#pages [href='{page}']")
            browser.await_text(f"body:has(#pages [href='{page}'][aria-current]) section", r"\w")
        self.assertEqual([error for error in browser.errors() if "503" not in error], [])

        secret = browser.evaluate("sessionStorage.getItem('rouse-token')")
        browser.click("#sign-out")
        until("the session's end", lambda: self.ask(secret, "/v1/me")[0] == 401)
        browser.await_text("#sign-in", "Paste a token")
        self.assertEqual(browser.texts(".outcome"), [])
