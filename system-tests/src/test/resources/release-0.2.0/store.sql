--
-- PostgreSQL database dump
--


-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: kinetra_checkpoint_v1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.kinetra_checkpoint_v1 (
    kind text NOT NULL,
    name bytea NOT NULL,
    fencing_token bigint NOT NULL,
    sequence bigint NOT NULL,
    state bytea
);


--
-- Name: kinetra_host_v1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.kinetra_host_v1 (
    kind text NOT NULL,
    host text NOT NULL,
    expiry_millis bigint NOT NULL
);


--
-- Name: kinetra_wake_up_v1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.kinetra_wake_up_v1 (
    kind text NOT NULL,
    name bytea NOT NULL,
    due_millis bigint NOT NULL,
    wake_millis bigint NOT NULL,
    host text NOT NULL
);


--
-- Data for Name: kinetra_checkpoint_v1; Type: TABLE DATA; Schema: public; Owner: -
--

INSERT INTO public.kinetra_checkpoint_v1 VALUES ('kinetra.store_id', '\x', 0, 1155422035319494230, NULL);
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7730', 170123838250, 1017134550175711233, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7731', 170123838251, 1779343627189747713, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7732', 170123838252, 6949671205674680321, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7733', 170123838253, 803733147249278977, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7734', 170123838254, 8616878811633418241, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7735', 170123838255, 3983409088447905793, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7736', 170123838256, 738932888300421121, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7737', 170123838257, 6939212651071275009, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7738', 170123838258, 6095675473499521025, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7739', 170123838259, 8149045667805790209, '\x17000000b8a6d6b9070101000000000000000001000000000000000123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('alarm', '\x61', 170123838260, 2040184464318922753, '\x08000000b6919b98df6800000131030b03096475654d696c6c69730001000b66697265644d696c6c69730001000a6669726564436f756e7400020004000300000000000472696e67c6b18fb40dc0dde5c7010c0000004b4e5452419dc0ff');


--
-- Data for Name: kinetra_host_v1; Type: TABLE DATA; Schema: public; Owner: -
--



--
-- Data for Name: kinetra_wake_up_v1; Type: TABLE DATA; Schema: public; Owner: -
--

INSERT INTO public.kinetra_wake_up_v1 VALUES ('alarm', '\x61', 1799482464419, 1799482464419, '');


--
-- Name: kinetra_checkpoint_v1 kinetra_checkpoint_v1_pkey; Type: CONSTRAINT; Schema: public; Owner: -
--

ALTER TABLE ONLY public.kinetra_checkpoint_v1
    ADD CONSTRAINT kinetra_checkpoint_v1_pkey PRIMARY KEY (kind, name);


--
-- Name: kinetra_host_v1 kinetra_host_v1_pkey; Type: CONSTRAINT; Schema: public; Owner: -
--

ALTER TABLE ONLY public.kinetra_host_v1
    ADD CONSTRAINT kinetra_host_v1_pkey PRIMARY KEY (kind, host);


--
-- Name: kinetra_wake_up_v1 kinetra_wake_up_v1_pkey; Type: CONSTRAINT; Schema: public; Owner: -
--

ALTER TABLE ONLY public.kinetra_wake_up_v1
    ADD CONSTRAINT kinetra_wake_up_v1_pkey PRIMARY KEY (kind, name);


--
-- Name: kinetra_checkpoint_v1_token; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX kinetra_checkpoint_v1_token ON public.kinetra_checkpoint_v1 USING btree (fencing_token);


--
-- Name: kinetra_wake_up_v1_host; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX kinetra_wake_up_v1_host ON public.kinetra_wake_up_v1 USING btree (kind, host) WHERE (host <> ''::text);


--
-- Name: kinetra_wake_up_v1_time; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX kinetra_wake_up_v1_time ON public.kinetra_wake_up_v1 USING btree (kind, wake_millis) WHERE (wake_millis < '9223372036854775807'::bigint);


--
-- PostgreSQL database dump complete
--


